"""A 10 kW heater with no energy counter is held, and draws nothing. The internet is down, and the hub is restarted now and then, each time for about a second.
Expected: only "time that the hub did not see" counts at full power, so the total rises by a few watt-hours.
With --control the internet stays up."""

from _hubs import *

h, a = living_room()
h.run()
h.reporting()
h.offer([(0, 0), (120, FREE)], 120)
need(30, lambda: a.setpoint() == 19, "the thermostat is held")
before, began = h.next_report()["drawn"], time.time()
h.online = CONTROL
for wait in 15, 70, 15, 15, 15:
    time.sleep(wait)
    h.stop()
    h.run()
time.sleep(5)
h.online = True
drawn, most = h.next_report()["drawn"] - before, (time.time() - began) / 0.36
verdict(drawn > most / 2, f"the heater drew 0 Wh, and the hub reported {drawn}; flat out it could have drawn {most:.0f}")
