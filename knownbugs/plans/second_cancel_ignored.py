#!/usr/bin/env python3
"""Four events stand, two hours apart. In a freeze the first is cancelled, and then the third, both before they start.
Expected: the third's cut leaves the plans, or shows as outstanding. --control cancels only the third."""

from _homes import *

c = Cluster(servers=1, speed=60)
f = Homes(c, feeders=1, kva=100)
c.wait(4)
starts = [c.soon(20) + k * 7200 for k in range(4)]
events = [c.call(s, 45, 0.5, rebound_ceiling_pct=200)["id"] for s in starts]
c.wait(4)
held = lambda: sum(off(d, starts[2], starts[2] + 2700) for d in f.devs)
freeze(c)
before = held()
need(before, "no cut")
if not CONTROL:
    change(c, events[0], cancel=True)
    c.wait(2)
change(c, events[2], cancel=True)
c.wait(6)
after, left = held(), owed(c)
verdict(after > before / 2 and not left, f"home-minutes held off in the third cut: {before} before its cancel, and {after} after; outstanding {left}")
