"""An empty charger is held for a three-hour cut, and then has three hours of turns at its least current. `ready-by` is eight hours ahead.
The hub dies, and a car comes that needs the 40 kWh that the hub allows for.
Expected: the profile, which "is safe if it is the last", "ends before the car must charge for its deadline". The script adds up what the stored profile offers until then.
With --control the car comes before the hub dies."""

from _hubs import *


class Empty(Charger):
    def plugged(c):
        c.start() if CONTROL else setattr(c, "idle", "Available")


h, c = garage(Empty, due_in_hours=8)
due = time.time() + 8 * 3600
h.run()
h.reporting()
time.sleep(12)
h.offer([(0, 0), (180, 1440), (360, FREE)], 180)
within(30, lambda: c.profiles)
time.sleep(5)
h.crash()
if not CONTROL:
    c.start()
kwh = offered_kwh(c, time.time(), due)
verdict(kwh < 40, f"by its deadline the car is offered {kwh:.1f} kWh of 40")
