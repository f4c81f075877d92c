#!/usr/bin/env python3
"""500 houses of one thermal mass, with sensors in half degrees, feel 6 °C warmer than forecast for two hours. That ends half an hour before a cut.
Expected: the report is near the truth. With --control there is no such spell."""

from _sim import *

judge(play("scenarios/mild-spell.yaml", control="weather: {unforecast: []}"))
