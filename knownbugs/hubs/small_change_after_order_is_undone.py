"""Four seconds after the hub has set a thermostat back to 19 °C, its resident turns it up to 19.5.
Expected: that is an override, and 19.5 °C is the resident's setting from then on. With --control they turn it after 20 s."""

from _hubs import *

h, a = living_room()
h.run()
h.reporting()
h.offer([(0, 0), (120, FREE)], 120)
need(30, lambda: a.setpoint() == 19, "the thermostat is held")
time.sleep(20 if CONTROL else 4)
a.set("climate.room", temperature=19.5)
time.sleep(30)
mode = h.next_report()["mode"]
h.release()
time.sleep(15)
verdict(
    mode != OVERRIDE or a.setpoint() != 19.5,
    f"{'an' if mode == OVERRIDE else 'no'} override was reported, and after the plan the thermostat is at {a.setpoint()} °C",
)
