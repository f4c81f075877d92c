#!/usr/bin/env python3
"""Under the last release an operator releases six homes in a cut, and the cluster is then upgraded in that cut.
Expected: their rows are marked overridden, and what they draw costs their neighbours nothing. The control runs this release all along, with the same restart."""

from _ops import *

k = dict(servers=1, shards=1, speed=60)
c = Cluster(**k) if CONTROL else founded_by("1bad0f5", **k)
f = Returning(c, feeders=1, per_feeder=2, homes=15, kva=60)
c.wait(4)
start = c.soon(3)
c.call(start, 90, 1)
c.until(start + 300)
freed = [d.home for d in f.devs if d.cap(start // 60 + 40) == 0][:6]
assert len(freed) == 6
for h in freed:
    c.ok("POST", f"/v1/homes/{h}/release", dict(request_id=rid(), reason="cold"))
c.wait(2)
upgrade(c)
start_all(c)
c.until(start + 45 * 60)
rows = c.ok("GET", "/v1/events/1/settlement")
own, others = [r for r in rows if r["home"] in freed], [r for r in rows if r["home"] not in freed]
say(
    "released homes, as (credit, marked):",
    [(round(r["reduction_kwh"], 2), r["overrode"]) for r in own],
    "; the event counts",
    c.ok("GET", "/v1/events/1")["homes"]["overriding"],
    "as overriding",
)
say(
    f"the others: baseline less actual {sum(r['baseline_kwh'] - r['actual_kwh'] for r in others):.1f} kWh, credited {sum(r['reduction_kwh'] for r in others):.1f}"
)
assert len(own) == 6
sys.exit(not all(r["overrode"] for r in own))
