"""A 10 kW heater in Home Assistant has no meter and gives no activity. In a cut, with the room at 19.6 °C, its temperature goes missing, so the hub gives back the resident's 21 °C and it heats.
Expected: "Where the hub cannot measure a draw, it errs high", or the hub stops reporting. With --control the heater is freed by an override."""

from _hubs import *

h, a = living_room(room=19.6)
h.run()
h.reporting()
h.offer([(0, 0), (120, FREE)], 120)
need(30, lambda: a.setpoint() == 19, "the thermostat is held")
time.sleep(15)
h.must("override", "d0") if CONTROL else a.set("climate.room", current_temperature=None)
need(30, lambda: a.setpoint() == 21, "the thermostat is given back")
time.sleep(60)
report = h.report
reporting = time.time() - report["at"] / 1000 < 20
verdict(
    reporting and report["power"] < 9000,
    f"the heater runs at 10,000 W, and the hub {'reports' if reporting else 'last reported'} {report['power']}, in mode {report['mode']}; {h.status()[:60]}",
)
