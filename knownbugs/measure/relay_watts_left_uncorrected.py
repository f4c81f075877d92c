#!/usr/bin/env python3
"""500 relay thermostats report 3.6 kW for compressors that draw 2.9. Their meters read each quarter hour, and have a week of history. A cut begins after 3.5 hours.
Expected: the report is near the truth, and the promise is kept. With --control they report their true draw."""

from _sim import *

judge(play("scenarios/noisy-relays.yaml", control="home_types: {relay: {reports_nameplate: false}}"))
