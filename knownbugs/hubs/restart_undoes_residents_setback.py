"""A hub is stopped in a cut and gives its thermostat back at 21 °C. The cut ends. The resident turns it down to 19 °C, and later the hub is started.
Expected: "The hub never sets a thermostat above the resident's setting". With --control the resident chooses 18 °C."""

from _hubs import *

h, a = living_room()
h.run()
h.reporting()
h.cut(2)
h.adopted()
need(30, lambda: a.setpoint() == 19, "it is held")
time.sleep(15)
h.stop()
need(5, lambda: a.setpoint() == 21, "it is given back")
time.sleep(110)
chosen = 18 if CONTROL else 19
a.set("climate.room", temperature=chosen)
time.sleep(5)
h.run()
time.sleep(30)
verdict(a.setpoint() != chosen, f"the resident chose {chosen} °C, and with no plan the thermostat is at {a.setpoint()}")
