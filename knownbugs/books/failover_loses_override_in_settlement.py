#!/usr/bin/env python3
"""An override that is in the record must be in the settlement. Five homes go offline and override in the cut. After it they return one by one, and as soon as
each one's override is in the record the server is killed and started again. Expected: the rows are marked as overridden. With --control the server keeps running."""

from _books import *

c = Servers()
f = Town(c)
start, end = event(c, 15)
out = sorted(f.cut(start, 15), key=lambda d: d.temp)[:5]
for d in out:
    d.offline = True
c.until(start + 120)
for d in out:
    f.override(d)
c.until(end + 120)
for d in out:
    d.offline, limit = False, time.time() + 20
    while not d.recorded:
        need(time.time() < limit, "the override is recorded")
        time.sleep(0.01)
    if not CONTROL:
        c.restart()
    c.wait(3)
need(len(c.record(event=1, kind="override")) == 5, "the overrides are recorded")
rows = [c.rows()[d.home] for d in out]
say(show(rows[0]))
marked = sum(r["overrode"] for r in rows)
verdict(
    marked < 5,
    f"{marked} of 5 are marked as overridden; they drew {sum(f.drew(d, start, end) for d in out):.2f} kWh, the rows have {sum(r['actual_kwh'] for r in rows):.2f}, and the credit is {sum(r['reduction_kwh'] for r in rows):.2f}",
)
