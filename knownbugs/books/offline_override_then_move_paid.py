#!/usr/bin/env python3
"""When a silent device returns, its true energy and its override replace the estimate. Four homes go offline, and their residents override two minutes into the cut.
After the cut they are moved to a feeder in another shard, and then they return.
Expected: the rows are marked as overridden, with about what the homes drew. With --control they are not moved."""

from _books import *

c = Servers(shards=2)
f = Town(c, feeders=2)
start, end = event(c, 20)
out = sorted(f.cut(start, 20, f.on("f0")), key=lambda d: d.temp)[:4]
for d in out:
    d.offline = True
c.until(start + 120)
for d in out:
    f.override(d)
c.until(end + 120)
if not CONTROL:
    for d in out:
        c.move(d.home, "t2")
c.wait(2)
for d in out:
    d.offline = False
c.wait(6)
need(len(c.record(event=1, kind="override")) == 4, "the overrides are recorded")
rows = [c.rows()[d.home] for d in out]
say(show(rows[0]))
drew, booked = sum(f.drew(d, start, end) for d in out), sum(r["actual_kwh"] for r in rows)
marked = sum(r["overrode"] for r in rows)
verdict(
    marked < 4 or booked < drew / 2,
    f"they drew {drew:.2f} kWh; the rows have {booked:.2f}, credit {sum(r['reduction_kwh'] for r in rows):.2f}, and {marked} of 4 marked as overridden",
)
