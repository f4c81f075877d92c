"""A hub sets an idle heat pump back five minutes before its cut, since a minimum run no longer fits. It dies in those minutes.
Expected: "After ten minutes, hub_silent names the homes whose heating or hot water may be set back". With --control it dies just after the cut has begun."""

from _street import *

c, f, h, a, start = street(speed=20)
if CONTROL:
    c.until(start + 30)
    h.crash()
    h.run()
    h.in_touch()
else:
    c.until(start - 150)
    h.crash()
    h.run()
    h.in_touch()
within(10, lambda: a.setpoint() < 21)
time.sleep(1)
h.crash()
died = c.now()
c.until(start + 25 * 60)
verdict(
    a.setpoint() < 21 and not named(c),
    f"{(c.now() - died) / 60:.0f} minutes after the hub died, the thermostat is at {a.setpoint()} °C, and these alarms name its home: {named(c)}",
)
