#!/usr/bin/env python3
"""A minute before a cut begins, 14 homes of one transformer are released by force. They are never held, and go on as on any day.
100 minutes later a cold neighbour is released, without force. Expected: that is accepted, as there is ample room.
--control takes the same homes out as medical instead of releasing them."""

from _homes import *

c = Cluster(servers=1, speed=120)
f = Homes(c, feeders=1, per_feeder=3)
c.wait(8)
start = c.soon(5)
c.call(start, 180, 1)
c.until(start - 60)
ds = f.by_t["t0"]
release = lambda d: c.api("POST", f"/v1/homes/{d.home}/release", dict(request_id=rid()))
for d in ds[:14]:
    c.ok("PUT", f"/v1/homes/{d.home}/medical", {}) if CONTROL else c.ok("POST", f"/v1/homes/{d.home}/release", dict(request_id=rid(), force=True))
c.wait(100)
t = c.now()
d = min(ds[14:], key=lambda d: d.temp)
code, body = release(d)
say(code, body)
say("the load of the last half hour was at most", f.peak("t0", t - 1800, t, 1)[0], "kW; the 14 homes were never held:", not any(x.off_min for x in ds[:14]))
verdict(code == 409, f"the release of a cold home answers {code}")
