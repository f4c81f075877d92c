#!/usr/bin/env python3
"""A water heater in Home Assistant is set to 120 °F, and is paired with --hot-c 49. It has no power sensor. After a bath it heats to its setpoint, stops, and loses a degree.
Expected: it is reported as idle. With --control it is paired with --hot-c 48.8, which is under 120 °F."""

from _assistant import *

h = Home(4.5, 9)
a = Assistant("water_heater.tank", "electric", supported_features=3, temperature=120, current_temperature=105, min_temp=95, max_temp=150)
a.unit = "°F"
a.join(h)
h.pair(a.id, "--hot-c", 48.8 if CONTROL else 49, "--restarts-at-c", 38)
h.run()
h.reporting()
assert h.report["power"] == 4500, h.report
for water in 112, 118, 120, 119:
    a.attributes = dict(a.attributes, current_temperature=water)
    time.sleep(12)
before = h.next_report()
time.sleep(50)
after = h.next_report()
verdict(after["power"] > 500, f"it draws nothing, and {after['power']} W are reported, with {after['drawn'] - before['drawn']} Wh in the last minute")
