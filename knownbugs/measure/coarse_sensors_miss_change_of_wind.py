#!/usr/bin/env python3
"""500 houses with walls have sensors in whole Fahrenheit. A wind worth 5 °C drops a quarter hour into a cut of 90 minutes.
Expected: the report is near the truth, and the promise is kept. With --control the sensors are exact."""

from _sim import *

judge(play("scenarios/wind-drops.yaml", control="devices: {temperature_step_c: 0}"))
