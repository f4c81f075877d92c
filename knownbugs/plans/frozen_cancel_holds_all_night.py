#!/usr/bin/env python3
"""Ten minutes into a four-hour cut, new plans are frozen and the event is cancelled.
Expected: after a cut of under 20 minutes, every plan ends within six hours. --control has no freeze."""

from _homes import *

c = Cluster(servers=1, speed=60)
f = Homes(c, feeders=1, kva=80)
c.wait(4)
start = c.soon(5)
e = c.call(start, 240, 1.0)
need(e["admitted_kw"] > 0, "refused")
c.until(start + 600)
if not CONTROL:
    freeze(c)
change(c, e["id"], cancel=True)
t = c.now()
c.wait(12)
hours = [(end_of(d.plan) * 60 - t) / 3600 for d in f.devs if d.plan]
n = sum(h > 6 for h in hours)
verdict(n, f"{n} of 100 homes are held for over six hours after a cut of ten minutes, the last for {max(hours):.1f}; outstanding {owed(c)}")
