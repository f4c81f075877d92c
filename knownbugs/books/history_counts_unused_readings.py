#!/usr/bin/env python3
"""An import's `readings` counts only those that were used. A history has a week of rows for a meter and for a device, and every value is NULL.
Expected: refused, or no readings. With --control the rows have values, and all count."""

from _books import *

c = office()
value = lambda x: x if CONTROL else "NULL"
hours = [iso(START - h * 3600) for h in range(168)]
code, body = c.upload(
    "history",
    meter_history="transformer_id,interval_end,load_kw\n" + "".join(f"t0,{at_},{value(20 + i % 5)}\n" for i, at_ in enumerate(hours)),
    device_history="device_id,interval_end,power_kw\n" + "".join(f"d0,{at_},{value(1 + i % 3 / 4)}\n" for i, at_ in enumerate(hours)),
)
verdict(code == 200 and body["readings"] > (336 if CONTROL else 0), f"the import gave {code} {body}")
