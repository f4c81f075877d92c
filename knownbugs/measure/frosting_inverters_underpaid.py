#!/usr/bin/env python3
"""500 inverter heat pumps that defrost, with sensors in half degrees, are cut for 90 minutes while it warms from -18 °C, as forecast.
Expected: the report is near the truth. With --control the sensors are exact."""

from _sim import *

judge(play("scenarios/thaw.yaml", control="devices: {temperature_step_c: 0}"))
