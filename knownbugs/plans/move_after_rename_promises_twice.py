#!/usr/bin/env python3
"""An event on f0 and f1 is admitted all that their homes can give. f1 is renamed, and then half of f0's homes are moved to it.
A second call is made for the same minutes on the renamed feeder. Expected: next to nothing, since each home takes its part of the promise
along (C10). --control leaves out the rename."""

from _homes import *

c = Cluster(servers=1, shards=1, speed=60)
f = Homes(c, feeders=2, per_feeder=5, kva=150)
c.wait(4)
start = c.soon(18)
first = c.call(start, 20, 2, scope=["f0", "f1"])
need(first["decision"] == "scaled_down", str(first))
c.wait(2)
name = "f1" if CONTROL else "mill-road"
need(c.upload("fleet", transformers="transformer_id,feeder\n" + "\n".join(f"t{i},{name}" for i in range(5, 10)))[0] == 200, "the rename is refused")
for i in range(5):
    for d in f.by_t[f"t{i}"][:10]:
        c.ok("PUT", f"/v1/homes/{d.home}/transformer", dict(transformer=f"t{i + 5}"))
        with f.lock:
            f.by_t[d.t].remove(d)
            d.t = f"t{i + 5}"
            f.by_t[d.t].append(d)
c.wait(5)
second = c.call(start, 20, 2, scope=[name])
c.until(start + 1260)
e = c.ok("GET", f"/v1/events/{first['id']}")["event"]
verdict(
    second["admitted_kw"] > 0.12 * first["admitted_kw"],
    f"admitted {first['admitted_kw']:.0f} and {second['admitted_kw']:.0f} kW for the same minutes; the true cut is {f.cut_kw(start, start + 1200):.0f}; shortfall of the first: {e.get('shortfall')}",
)
