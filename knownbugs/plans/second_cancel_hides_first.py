#!/usr/bin/env python3
"""Two events are called, ten homes lose their links, and both events are cancelled, the first one first.
Expected: the first event's `outstanding` goes on counting the ten silent homes, which still hold its cut.
--control leaves the second event standing."""

from _homes import *

c = Cluster(servers=1, speed=60)
f = Homes(c, feeders=1)
c.wait(4)
start = c.soon(15)
one = c.call(start, 60, 1)["id"]
two = c.call(start + 4 * 3600, 60, 0.5)["id"]
c.wait(3)
gone = [d for d in f.devs if off(d, start, start + 3600) > 20][::5][:10]
for d in gone:
    d.offline = True
c.wait(5)
change(c, one, cancel=True)
c.wait(1)
before = c.ok("GET", f"/v1/outstanding?event={one}")
if not CONTROL:
    change(c, two, cancel=True)
c.wait(2)
after = c.ok("GET", f"/v1/outstanding?event={one}")
say("before", before, "after", after)
n = sum(off(d, start, start + 3600) > 20 for d in gone)
need(n == len(gone) > 0, "the silent homes hold no cut")
verdict(sum(after.values()) < n, f"{n} silent homes hold the cut of cancelled event {one}; its outstanding count is {sum(after.values())}")
