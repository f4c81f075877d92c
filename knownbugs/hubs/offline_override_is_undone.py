"""A thermostat behind a hub has a plan with a morning cut and an evening cut. The home's internet fails in the morning, and stays down.
In the evening's cut the resident turns the thermostat from the hub's 19 °C back to 21, twice.
Expected: that is an override, online or not, and the thermostat stays at 21 °C.
To save waiting, the hub is restarted with its computer's uptime ten hours on. With --slow nothing is restarted or skipped: the cuts are 19 minutes apart, and the time is told over a slow link.
With --control the internet stays up."""

from _hubs import *

SLOW = "--slow" in sys.argv
h, a = living_room()
h.slow = 7 * SLOW
h.run() if SLOW else h.power_on()
h.reporting()
if SLOW:
    h.offer([(0, 0), (2, FREE), (21, 0), (200, FREE)], 200, earlier=[(2, 20)])
else:
    h.offer([(0, 0), (120, FREE), (570, 0), (750, FREE)], 750, earlier=[(120, 450)])
evening = (h.minute() + 21) * 60
need(30, lambda: a.setpoint() == 19, "the thermostat is held")
time.sleep(15)
h.online = CONTROL
if SLOW:
    time.sleep(evening - time.time())
else:
    h.stop()
    h.skipped = 10 * 3600
    h.run()
need(60, lambda: a.setpoint() == 19, "the thermostat is held in the evening's cut")
time.sleep(30)
undone = 0
for _ in range(2):
    a.set("climate.room", temperature=21)
    undone += within(20, lambda: a.setpoint() != 21)
    time.sleep(15)
verdict(undone, f"the hub undid {undone} of the resident's 2 turns to 21 °C, and the thermostat shows {a.setpoint()} °C; {h.status()[:110]}")
