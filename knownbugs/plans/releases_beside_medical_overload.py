#!/usr/bin/env python3
"""Fifty minutes into a cut, eight homes of one transformer are marked medical, and each gets one long turn. Then each other home
is released, without force. Expected: those that do not fit get 409, and the load stays under the limit.
--control marks no home medical."""

from _homes import *

c = Cluster(servers=1, speed=90)
f = Homes(c, feeders=1, per_feeder=3)
c.wait(6)
start = c.soon(5)
c.call(start, 120, 1.5)
c.until(start + 3000)
homes = sorted(f.by_t["t0"], key=lambda d: d.temp)
for d in homes[:8] * (not CONTROL):
    c.ok("PUT", f"/v1/homes/{d.home}/medical", {})
c.wait(6)
t = c.now()
codes = [c.api("POST", f"/v1/homes/{d.home}/release", dict(request_id=rid()))[0] for d in homes[8:]]
c.wait(15)
say("outstanding", owed(c), "alarms", c.alarms())
f.coast(t + 3600)
kw = f.peak("t0", t + 300, t + 3600)[0]
verdict(kw > 1.05 * 58.8, f"{codes.count(200) + codes.count(204)} of 12 releases accepted; the highest quarter hour is {kw} kW on a limit of 58.8")
