"""A hub sets a thermostat back from 21 to 19 °C as a cut begins, and dies five seconds later. Half a minute on, the resident turns the dial back to 21, as the manual advises.
The hub then returns. Expected: that change of 2 °C is an override, and the thermostat stays at 21.
With --control the hub dies 20 s after its order."""

from _hubs import *

h, a = living_room()
h.run()
h.reporting()
h.offer([(0, 0), (120, FREE)], 120)
need(30, lambda: a.setpoint() == 19, "the thermostat is held")
time.sleep(20 if CONTROL else 5)
h.crash()
time.sleep(30)
a.set("climate.room", temperature=21)
time.sleep(5)
h.run()
h.next_report()
time.sleep(20)
mode = h.next_report()["mode"]
verdict(a.setpoint() != 21 or mode != OVERRIDE, f"the thermostat is at {a.setpoint()} °C, and {'an' if mode == OVERRIDE else 'no'} override is reported")
