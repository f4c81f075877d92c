#!/usr/bin/env python3
"""A backup is taken, an event is called, and the cluster is restored from the backup. No device sends its plan back, which the protocol allows.
Then each home of one transformer is released, without force. Expected: those that do not fit get 409, and the load stays under the limit.
--control has no restore."""

from _homes import *

c = Cluster(servers=1, speed=90)
f = Homes(c, feeders=1, per_feeder=3, other=1.2, kva=66)
c.wait(6)
backup(c)
for d in f.devs:
    d.returns_plan = False
start = c.soon(5)
c.call(start, 120, 1.5)
c.until(start + 2400)
if not CONTROL:
    restore(c)
c.wait(12)
say("alarms", c.alarms())
t = c.now()
codes = [c.api("POST", f"/v1/homes/{d.home}/release", dict(request_id=rid()))[0] for d in f.by_t["t0"]]
c.wait(10)
f.coast(t + 3600)
kw = f.peak("t0", t + 300, t + 3600)[0]
verdict(kw > 1.05 * 64.7, f"{codes.count(200) + codes.count(204)} of 20 releases accepted; the highest quarter hour is {kw} kW on a limit of 64.7")
