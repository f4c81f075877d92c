#!/usr/bin/env python3
"""An event on ten roomy transformers is cancelled a few seconds after its cut began.
Expected: the feeder stays near its peak with no event. --control cancels one minute later."""

from _homes import *

c = Cluster(servers=1, speed=20)
f = Homes(c, feeders=1, per_feeder=10, kva=100)
c.wait(2)
start = c.soon(4)
e = c.call(start, 120, 1.2)
c.until(start + (70 if CONTROL else 10))
change(c, e["id"], cancel=True)
t = c.now()
need(CONTROL or t < start + 60, "the cancel came too late")
c.wait(8)
f.coast(t + 6 * 3600)
kw, usual = f.feeder_peak(t, t + 3600), f.feeder_peak(START + 60, t + 6 * 3600, twin=True)
verdict(kw > 1.2 * usual, f"the feeder draws {kw} kW for a quarter of an hour, against a peak of {usual} kW with no event")
