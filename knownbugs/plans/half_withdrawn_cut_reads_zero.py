#!/usr/bin/env python3
"""Two events stand, five hours apart, on tight transformers. In a freeze the first is cancelled before its start.
Expected: its cut leaves the plans, or the homes that keep part of it show as outstanding. --control has no second event."""

from _homes import *

c = Cluster(servers=1, speed=60)
f = Homes(c, feeders=1, kva=54)
c.wait(4)
start = c.soon(18)
e = c.call(start, 90, 1.0)
if not CONTROL:
    need(c.call(start + 5 * 3600, 60, 0.5)["admitted_kw"] > 0, "refused")
c.wait(5)
held = lambda: [off(d, start, start + 5400) for d in f.devs]
before = sum(held())
freeze(c)
change(c, e["id"], cancel=True)
c.until(start - 120)
after, left = held(), owed(c)
n = sum(x > 0 for x in after)
verdict(
    n > left,
    f"{n} homes are still to be held off in the cancelled cut, for {sum(after)} of {before} home-minutes and up to {max(after)} each; outstanding {left}",
)
