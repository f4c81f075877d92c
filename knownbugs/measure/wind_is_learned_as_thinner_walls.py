#!/usr/bin/env python3
"""500 houses with walls have sensors in half degrees Fahrenheit, which are fine enough to feed their mirrors. A wind worth 5 °C rises in the cut.
Expected: the report is near the truth. With --control the sensors are exact."""

from _sim import *

judge(play("scenarios/wind-rises.yaml", control="devices: {temperature_step_c: 0}"))
