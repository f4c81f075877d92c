#!/usr/bin/env python3
"""An event is cancelled. On each of two transformers, a home with a heat pump and a battery goes on reporting but gets no downlinks.
On the second, another home is silent. Expected: 1 reachable and 0 silent on the first, and 1 and 1 on the second.
--control has only the heat pumps miss their downlinks."""

from _homes import *

c = Cluster(servers=1, speed=60)
f = Homes(c, feeders=1, per_feeder=2, kva=100, batteries=0.5)
c.wait(4)
start = c.soon(15)
e = c.call(start, 60, 3)
c.wait(3)
cut = lambda d: d.plan and (off(d, start, start + 3600) > 0 if d.kind == "heat" else any(w > 0 for _, w in d.plan["discharge"]))
for t, ds in f.by_t.items():
    battery = next(d for d in ds if d.kind == "bat" and cut(d) and cut(d.mate))
    for d in [battery.mate] + [battery] * (not CONTROL):
        d.lag = 86400
    if t == "t1":
        next(d for d in ds if d.kind == "heat" and cut(d) and not any(x.mate is d for x in ds)).offline = True
c.wait(5)
change(c, e["id"], cancel=True)
c.wait(3)
got = [c.ok("GET", f"/v1/outstanding?transformer={t}") for t in f.by_t]
verdict([(o["reachable"], o["silent"]) for o in got] != [(1, 0), (1, 1)], f"outstanding on the two transformers: {got}")
