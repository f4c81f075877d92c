#!/usr/bin/env python3
"""A Zigbee thermostat with no meter has stopped reporting its running state, though it tells it when asked. Zigbee2MQTT repeats the last one, idle. The room is 3 °C under its setpoint, and 10 kW are on.
Expected: the draw is reported. With --control the state was reported."""

from _zigbee import *

h = Home(10)
b = Bridge(h, [climate(feature("running_state", 5))], occupied_heating_setpoint=21, local_temperature=18, system_mode="heat", running_state="heat")
h.pair("Room", "--kind", "resistance")
if not CONTROL:
    b.cache["running_state"] = "idle"
h.run()
h.reporting()
told = within(100, lambda: h.report["power"] > 9000)
verdict(not told, f"10000 W are drawn, and {h.report['power']} reported; {h.status()}")
