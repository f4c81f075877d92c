"""A hub dies as a cut begins, and leaves its thermostat set back. The server restarts just then, and `hub_silent` names the home all the same.
Expected: the alarm stands for as long as the hub is silent, since the thermostat is still set back. With --control the server does not restart."""

from _street import *

c, f, h, a, start = street(speed=20, notice=8)
h.crash()
if CONTROL:
    pace(c, 360)
c.until(start + 30)
h.run()
h.in_touch()
need(10, lambda: a.setpoint() < 21, "the thermostat is held")
end = h.state()["plan_end"] * 60
h.crash()
if not CONTROL:
    pace(c, 360)
need(30, lambda: named(c), "an alarm names the home")
while named(c) and c.now() < end + 10 * 3600:
    time.sleep(1)
verdict(not named(c), f"the thermostat is at {a.setpoint()} °C, and {(c.now() - end) / 3600:.1f} hours after its plan these alarms name its home: {named(c)}")
