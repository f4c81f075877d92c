#!/usr/bin/env python3
"""The last release arms an event, the planning is frozen, and the cluster is upgraded in mid-cut. A transformer is then derated from 59 to 30 kW.
Expected: turns that no longer fit are withdrawn, freeze or not, or their homes count as outstanding. The control runs this release all along."""

from _ops import *

c = Cluster(servers=1, shards=1, speed=30) if CONTROL else founded_by("1bad0f5", servers=1, shards=1, speed=30)
f = Returning(c, feeders=1, per_feeder=1, homes=20, kva=60)
c.wait(4)
start = c.soon(3)
c.call(start, 60, 1)
c.until(start + 120)
c.ok("PUT", "/v1/freeze", dict(frozen=True, reason="upgrade"))
upgrade(c)
start_all(c)
c.wait(3)


def peak():
    m = int(c.now() // 60) + 5
    return max(sum(max(d.cap(k), 0) for d in f.devs) for k in range(m, m + 240)) / 1000


before, versions = peak(), [d.held for d in f.devs]
c.ok("POST", "/v1/transformers/t0/derate", dict(request_id=rid(), limit_kw=30))
c.wait(10)
after, outstanding, changed = peak(), c.ok("GET", "/v1/outstanding"), sum(d.held != v for d, v in zip(f.devs, versions))
say(
    f"turns at their peak, beside 16 kW of other load: {before} kW before, {after} kW 10 minutes after; {changed} homes got new plans; outstanding {outstanding}; alarms {c.alarms()}"
)
assert before > 20
sys.exit(after > 20 and not any(outstanding.values()))
