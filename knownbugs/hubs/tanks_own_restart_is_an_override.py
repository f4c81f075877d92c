"""A water heater's switch is held off, and its hub dies. The water cools, the switch turns itself on, and the water is at 48 °C when the hub returns.
Expected: no override is reported, since nobody made one. With --control the water stays warm, and the switch off."""

from _hubs import *

h, a = cellar()
h.run()
h.reporting()
h.offer([(0, 0), (240, FREE)], 240)
need(30, lambda: not a.on(), "the switch is off")
a.set("sensor.water", "42")
time.sleep(15)
h.crash()
if not CONTROL:
    a.set("switch.tank", "on")
    a.set("sensor.water", "48")
time.sleep(10)
h.run()
h.next_report()
time.sleep(10)
mode = h.next_report()["mode"]
verdict(mode == OVERRIDE, f"{'an' if mode == OVERRIDE else 'no'} override is reported")
