#!/usr/bin/env python3
"""A home that moves stays in the settlement of each event that it has had a plan for. Event 1 is on f0 and event 2 on f1. Four homes acknowledge plans for event 1, and are moved to f1 before the cut.
Expected: each has a row in event 1, which counts them as armed. With --control there is no event 2."""

from _books import *

c = Servers()
f = Town(c, feeders=2, kva=100)
start, end = event(c, 12, 1, notice=9, scope=["f0"])
movers = f.cut(start, 12, f.on("f0"))[:4]
if not CONTROL:
    need(c.call(start, 12, 1, scope=["f1"])["decision"] != "refused", "the second call is admitted")
c.wait(1)
for d in movers:
    c.move(d.home, "t2")
c.until(end + 180)
rows = c.rows(1)
missing = [d.home for d in movers if d.home not in rows]
verdict(missing, f"event 1 has {c.counts()['armed']} armed homes and {len(rows)} rows; {missing} have none")
