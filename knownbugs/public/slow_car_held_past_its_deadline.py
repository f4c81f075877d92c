#!/usr/bin/env python3
"""A car takes 3.6 kW from a charger of 11.5 kW, as its samples show. It is due in six hours, and the 40 kWh that the hub allows for would take eleven.
Expected: it charges whatever the cap, by the protocol's rule for deadlines. With --control the charger is itself one of 3.6 kW."""

from _charger import *


class Slow(Charger):
    amps, car_watts = 15 if CONTROL else 48, 3600


h, c = garage(Slow, due_in_hours=6)
h.reporting()
time.sleep(130)
r = h.next_report()
assert r["power"] == 3600, r
h.cut(180)
h.adopted()
time.sleep(30)
held = max((p["chargingSchedule"].get("duration", 0) for p in c.profiles.values()), default=0)
verdict(
    c.watts() < 3600,
    f"the car draws {c.watts():.0f} W, under a profile of {held // 60} minutes; the dispatcher was told that it would draw {r['most']} W with no cap",
)
