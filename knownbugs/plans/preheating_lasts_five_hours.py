#!/usr/bin/env python3
"""While homes recover from a short cut, a deep one is called for five and a half hours later.
Expected: no setpoint is raised earlier than two hours before it. --control has no first cut."""

from _homes import *

c = Cluster(servers=1, speed=90)
f = Homes(c, feeders=1, kva=100)
c.wait(6)
start = c.soon(5)
if not CONTROL:
    c.call(start, 30, 1.2, rebound_ceiling_pct=200)
c.until(start + 2100)
later = c.soon(330)
c.call(later, 180, 1.5, rebound_ceiling_pct=200)
c.wait(15)
early = range(int(c.now() // 60), later // 60 - 130)
boosted = [d for d in f.devs if d.plan and d.plan["boost"] and any(d.cap(m) > 0 and m < d.plan["boost_until"] for m in early)]
f.coast(later)
warmest = max(d.temps[m] for d in f.devs for m in early)
verdict(
    boosted,
    f"{len(boosted)} of 100 homes have their setpoint raised over two hours before the cut; by then the warmest is {warmest:.1f} degrees, with the thermostat at 21",
)
