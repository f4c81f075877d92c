#!/usr/bin/env python3
"""A file has a row for each meter's day, with a `Date`, the columns kWh_1 to kWh_24, and also `Period Start` and `Period End`. Ten homes take 2 kWh an hour, and 1 in an event's cut.
Expected: the hours of the cut are read as 10 kW, or the file is refused. With --control it has only the date."""

from _pay import *

c, f, start = after_an_event()
period = not CONTROL
judge_file(
    c,
    table(
        "home_id,Date," + "Period Start,Period End," * period + ",".join(f"kWh_{i + 1}" for i in range(24)),
        [
            (
                h,
                iso(day)[:10],
                *[iso(t)[:10] + " 00:00" for t in (day, day + DAY) if period],
                *[1 if start <= t < start + 2 * HOUR else 2 for t in range(day, day + DAY, HOUR)],
            )
            for h in f.home
            for day in WEEK[::24]
        ],
    ),
    10,
)
