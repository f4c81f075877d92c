#!/usr/bin/env python3
"""In each hour, ten homes take 3 kWh and give back 1. The file has the documented columns register_kwh and export_kw.
Expected: their transformer is read as 20 kW, or the file is refused. With --control it has load_kw in place of register_kwh."""

from _pay import *

c, f, start = after_an_event()
judge_file(
    c,
    table(
        "meter_id,home_id,interval_end,export_kw," + ("load_kw" if CONTROL else "register_kwh"),
        [("M" + h, h, iso(t + HOUR), 1, 3 if CONTROL else 12000 + 3 * i) for h in f.home for i, t in enumerate(WEEK)],
    ),
    20,
)
