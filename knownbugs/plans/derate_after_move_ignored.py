#!/usr/bin/env python3
"""In mid-cut the homes of a transformer are moved to the one that they are really behind, on a feeder outside the event's scope.
That one is then derated from 78 to 54 kW. Expected: turns that no longer fit are withdrawn, or show as outstanding.
--control derates their first transformer, and moves nobody."""

from _homes import *

c = Cluster(servers=1, speed=60)
f = Homes(c, feeders=2, per_feeder=3, kva=80)
c.wait(4)
ds, target = list(f.by_t["t0"]), "t0"
a = c.upload("fleet", transformers="transformer_id,feeder,kva\ntn,f1,80")
need(a[0] == 200, a)
start = c.soon(4)
c.call(start, 120, 1.5, scope=["f0"], rebound_ceiling_pct=200)
c.until(start + 300)
if not CONTROL:
    target = "tn"
    for d in ds:
        c.ok("PUT", f"/v1/homes/{d.home}/transformer", dict(transformer=target))
    with f.lock:
        f.load = dict(f.load, tn={})
        f.by_t["tn"], f.by_t["t0"] = ds, []
c.wait(6)
before = f.turns(ds)
need(before > 60, "the turns fit already")
c.ok("POST", f"/v1/transformers/{target}/derate", dict(request_id=rid(), limit_kw=54))
t = c.now()
c.wait(12)
after, left = f.turns(ds), owed(c)
f.coast(t + 4 * 3600)
say("the highest quarter hour is", f.peak(target, t + 600, t + 4 * 3600)[0], "kW")
verdict(
    after > 57 and not left, f"turns and other load come to {before} kW before the derating to 54 kW, and {after} kW twelve minutes after; outstanding {left}"
)
