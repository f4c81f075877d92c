#!/usr/bin/env python3
"""A report's `at` is optional. Ten devices leave it out, acknowledge their plans, say that they are in plan mode, and heat as ever.
One that is over its cap for 8 minutes should be named `ignores_plans`, and neither promised nor credited. Control: they give the time."""

from _homes import *


def prepare(d):
    if int(d.home[1:]) % 4 == 0:
        d.defies = True
        if not CONTROL:
            d.mangle = lambda d, r: r.update(at=0)


c = Cluster(servers=1, speed=90, shards=1)
f = Homes(c, feeders=1, per_feeder=2, prepare=prepare)
c.wait(5)
start = c.soon(6)
c.call(start, 75, 1.4)
over, longest = {}, {}
for m in range(75):
    c.until(start + m * 60 + 30)
    for d in f.devs:
        over[d] = over.get(d, 0) + 1 if d.w and d.cap(start // 60 + m) == 0 and not d.floor else 0
        longest[d] = max(longest.get(d, 0), over[d])
c.wait(2)
named = f.doubts()
guilty = [d for d in f.devs if d.defies and longest[d] >= 14]
assert guilty
missed = [d for d in guilty if d.id not in named]
rows = {r["home"]: r["reduction_kwh"] for r in c.ok("GET", "/v1/events/1/settlement")}
verdict(
    len(missed) > len(guilty) / 2,
    f"{len(guilty)} devices drew 3 kW under a cap of zero for 14 minutes or more; {len(missed)} are not named; credited {sum(rows.get(d.home, 0) for d in guilty):.2f} kWh",
)
