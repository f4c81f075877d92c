#!/usr/bin/env python3
"""In each hour, ten homes take 2 kWh, and peak at 4.5 kW. The file has the usual header `kWh Delivered`, and beside it `Demand (kW)`.
Expected: their transformer is read as 20 kW, or the file is refused as one that reads two ways. With --control the second column is headed `Peak kW`."""

from _pay import *

c, f, start = after_an_event()
judge_file(
    c,
    table(
        "Meter Number,home_id,Start Time,kWh Delivered," + ("Peak kW" if CONTROL else "Demand (kW)"),
        [("M" + h, h, iso(t), 2, 4.5) for h in f.home for t in WEEK],
    ),
    20,
)
