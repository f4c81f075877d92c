#!/usr/bin/env python3
"""Two events stand, six hours apart. Half an hour into the first, new plans are frozen and it is cancelled.
Expected: the feeder stays near its peak with no event. --control has no second event."""

from _homes import *

c = Cluster(servers=1, speed=90)
f = Homes(c, feeders=1, per_feeder=10, kva=100)
c.wait(6)
start = c.soon(5)
e = c.call(start, 120, 1.0)
if not CONTROL:
    need(c.call(start + 6 * 3600, 60, 0.3)["admitted_kw"] > 0, "refused")
c.until(start + 1800)
freeze(c)
change(c, e["id"], cancel=True)
t = c.now()
c.wait(15)
f.coast(t + 6 * 3600)
kw, usual = f.feeder_peak(t, t + 3600), f.feeder_peak(START + 60, t + 6 * 3600, twin=True)
verdict(kw > 1.3 * usual, f"the feeder draws {kw} kW for a quarter of an hour, against a peak of {usual} kW with no event")
