#!/usr/bin/env python3
"""In each hour, ten homes take 3 kWh and give back 1. The file has the usual headers `kWh Received` and `Net kWh`.
Expected: their transformer is read as 20 kW, or the file is refused. With --control it has `kWh Delivered` in place of `Net kWh`."""

from _pay import *

c, f, start = after_an_event()
judge_file(
    c,
    table(
        "Meter Number,home_id,Start Time,kWh Received," + ("kWh Delivered" if CONTROL else "Net kWh"),
        [("M" + h, h, iso(t), 1, 3 if CONTROL else 2) for h in f.home for t in WEEK],
    ),
    20,
)
