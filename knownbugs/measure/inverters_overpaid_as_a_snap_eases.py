#!/usr/bin/env python3
"""500 inverter heat pumps in tight houses, with sensors in half degrees, are cut as a day at -23 °C eases, after a mild week. The forecast is right.
Expected: the report is near the truth. With --control the sensors are exact."""

from _sim import *

judge(play("scenarios/end-of-a-snap.yaml", control="devices: {temperature_step_c: 0}"))
