#!/usr/bin/env python3
"""A backup is taken, an event is called, and the cluster is restored from the backup. Every device sends its plan back.
A transformer is then derated from 78 to 54 kW. Expected: turns that no longer fit are withdrawn, or show as outstanding.
--control has no restore."""

from _homes import *

c = Cluster(servers=1, speed=60)
f = Homes(c, feeders=1, kva=80)
c.wait(4)
backup(c)
start = c.soon(4)
c.call(start, 120, 1.5, rebound_ceiling_pct=200)
c.until(start + 300)
if not CONTROL:
    restore(c)
c.wait(10)
ds = f.by_t["t0"]
before = f.turns(ds)
need(before > 60, "the turns fit already")
c.ok("POST", "/v1/transformers/t0/derate", dict(request_id=rid(), limit_kw=54))
t = c.now()
c.wait(12)
after, left = f.turns(ds), owed(c)
f.coast(t + 4 * 3600)
say("the highest quarter hour is", f.peak("t0", t + 600, t + 4 * 3600)[0], "kW")
verdict(
    after > 57 and not left, f"turns and other load come to {before} kW before the derating to 54 kW, and {after} kW twelve minutes after; outstanding {left}"
)
