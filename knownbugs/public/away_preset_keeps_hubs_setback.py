#!/usr/bin/env python3
"""Home Assistant's generic thermostat saves its setpoint when a preset is chosen, and puts it back when the preset ends.
A resident who keeps 21 °C goes out in a cut, and comes home after it.
Expected: they have 21 °C again. With --control they go out after the cut."""

from _assistant import *

h = Home(5)
a = Assistant(
    "climate.room",
    "heat",
    hvac_modes=["heat", "off"],
    supported_features=17,
    temperature=21,
    current_temperature=20.8,
    hvac_action="idle",
    min_temp=7,
    max_temp=35,
    preset_modes=["none", "away"],
    preset_mode="none",
)
setpoint = lambda: a.attributes["temperature"]
a.join(h)
h.pair(a.id, "--kind", "resistance")
h.run()
h.reporting()
h.cut()
need(30, lambda: setpoint() < 21, "the room is held")
time.sleep(15)
if CONTROL:
    h.release()
    time.sleep(20)
saved = setpoint()
a.attributes = dict(a.attributes, preset_mode="away", temperature=16)
time.sleep(20)
h.release()
time.sleep(10)
assert setpoint() == 16, a.orders
a.attributes = dict(a.attributes, preset_mode="none", temperature=saved)
back = within(60, lambda: setpoint() == 21)
verdict(not back, f"with no plan, the thermostat is at {setpoint()} °C; {h.status()}")
