"""A 10 kW heater with no energy counter has been held for 100 s, and has drawn nothing. A setting of its running hub is then changed.
Expected: its total stays where it was, since the hub saw all of that time. With --control nothing is changed."""

from _hubs import *

h, a = living_room()
h.run()
h.reporting()
h.offer([(0, 0), (120, FREE)], 120)
need(30, lambda: a.setpoint() == 19, "the thermostat is held")
time.sleep(100)
before = h.next_report()["drawn"]
if not CONTROL:
    h.init("--ocpp", f"127.0.0.1:{spare_port()}")
time.sleep(10)
drawn = h.next_report()["drawn"] - before
verdict(drawn > 150, f"the heater drew 0 Wh, and the hub reported {drawn}")
