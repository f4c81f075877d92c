#!/usr/bin/env python3
"""A released home keeps its own figure: baseline less actual. Four homes are released in the cut and catch up, and a minute later they are moved to another feeder.
Expected: each one's credit is its baseline less its actual. With --control they are not moved."""

from _books import *

c = Servers()
f = Town(c, feeders=2)
start, end = event(c, 30)
freed = sorted(f.cut(start, 30, f.on("f0")), key=lambda d: d.temp)[:4]
c.until(start + 600)
for d in freed:
    c.release(d.home, force=True)
c.wait(1)
if not CONTROL:
    for d in freed:
        c.move(d.home, "t2")
c.until(end + 240)
rows = [c.rows()[d.home] for d in freed]
say(show(rows[0]))
paid, own = sum(r["reduction_kwh"] for r in rows), sum(r["baseline_kwh"] - r["actual_kwh"] for r in rows)
verdict(paid > own + 0.2, f"they are credited {paid:.2f} kWh, and baseline less actual is {own:.2f}")
