#!/usr/bin/env python3
"""An empty car is plugged in during a cut, and is due in two hours. Its charger keeps to the standard: Preparing for five seconds, and then SuspendedEVSE.
Expected: it charges for its deadline, whatever the cap. With --control it is plugged in before the cut."""

from _charger import *


class Empty(Charger):
    def plugged(c):
        c.idle = "Available"

    def arrive(c):
        c.idle = "Preparing"
        time.sleep(5)
        c.session or c.start()


h, c = garage(Empty, due_in_hours=2)
h.reporting()
if CONTROL:
    c.arrive()
    time.sleep(5)
h.cut(180)
h.adopted()
time.sleep(10)
if not CONTROL:
    c.arrive()
time.sleep(15)
charges = within(150, lambda: c.watts() > 7000)
held = max((p["chargingSchedule"].get("duration", 0) for p in c.profiles.values()), default=0)
verdict(not charges, f"the car draws {c.watts():.0f} W, under a profile of {held // 60} minutes; {h.status()}")
