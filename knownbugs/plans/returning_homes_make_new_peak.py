#!/usr/bin/env python3
"""A feeder's devices are armed and then lose their links. The event is cancelled three minutes before its start, so they cut anyway.
They return 40 minutes into the cut. Expected: the feeder stays near its peak with no event.
--control cancels two minutes after the start."""

from _homes import *

c = Cluster(servers=1, speed=90)
f = Homes(c, feeders=1, per_feeder=10, kva=100)
c.wait(6)
start = c.soon(10)
e = c.call(start, 120, 1.0)
c.wait(3)
for d in f.devs:
    d.offline = True
c.until(start + (120 if CONTROL else -180))
change(c, e["id"], cancel=True)
c.until(start + 2400)
for d in f.devs:
    d.offline = False
t = c.now()
c.wait(25)
f.coast(t + 6 * 3600)
kw, usual = f.feeder_peak(t, t + 3600), f.feeder_peak(START + 60, t + 6 * 3600, twin=True)
verdict(kw > 1.2 * usual, f"the feeder draws {kw} kW for a quarter of an hour, against a peak of {usual} kW with no event")
