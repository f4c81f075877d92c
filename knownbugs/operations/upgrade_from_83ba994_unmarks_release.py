#!/usr/bin/env python3
"""Under 83ba994 an operator releases six homes in a cut, and the cluster is upgraded straight afterwards.
Expected: the six are marked overridden, and what they draw costs their neighbours nothing. The control restarts 83ba994 instead of upgrading."""

from _ops import *

c = founded_by("83ba994", servers=1, shards=1, speed=45)
f = Returning(c, feeders=1, per_feeder=2, homes=12, kva=60)
c.wait(5)
start = c.soon(3)
assert c.call(start, 60, 1)["admitted_kw"]
c.until(start + 7 * 60)
freed = [d.home for d in f.devs if d.cap(start // 60 + 25) == 0][:6]
assert len(freed) == 6
for h in freed:
    c.ok("POST", f"/v1/homes/{h}/release", dict(request_id=rid(), reason="cold", force=True))
kill_all(c) if CONTROL else upgrade(c)
start_all(c)
c.until(start + 35 * 60)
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
