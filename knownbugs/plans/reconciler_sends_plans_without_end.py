#!/usr/bin/env python3
"""Two events stand, five hours apart. Ten minutes into the first, new plans are frozen, one home on each of four transformers is released,
and the first event is cancelled. Expected: each device gets a few new plans, and then no more. --control releases nobody."""

from _homes import *

c = Cluster(servers=1, speed=60)
f = Homes(c, feeders=1, per_feeder=4)
c.wait(4)
start = c.soon(4)
e = c.call(start, 120, 1.0)
need(c.call(start + 5 * 3600, 60, 0.5)["admitted_kw"] > 0, "refused")
c.until(start + 600)
freeze(c)
for ds in f.by_t.values() if not CONTROL else ():
    c.ok("POST", f"/v1/homes/{ds[0].home}/release", dict(request_id=rid()))
c.wait(1)
change(c, e["id"], cancel=True)
c.wait(3)
had = [len(d.plans) for d in f.devs]
time.sleep(6)
new = [len(d.plans) - n for d, n in zip(f.devs, had)]
d = f.devs[new.index(max(new))]
for p in d.plans[-3:]:
    say(show(p))
verdict(max(new) > 30, f"{sum(new)} new plans stored in six real seconds, {max(new)} of them by one device; outstanding {owed(c)}, alarms {c.alarms()}")
