"""A transformer will pass its limit in the evening, and `over_without_event` says so. The operator gives an order for the night, from 23:00.
Expected: the evening is not protected, so one of `over_without_event` and `beyond_protection` goes on warning of it (protection.md).
With --control the order is for the night after."""

from _prot import *

c = Cluster(servers=1, shards=1, speed=120)
f = Grid(c, [("f0", 62, 20)], other=evening(0.5, 1.8))
warnings = lambda: sorted({a["code"] for a in insist(c, "GET", "/v1/alarms")} & {"over_without_event", "beyond_protection"})
await_(c, warnings, 30, "no overload is foreseen")
before = warnings()
protect(c, start=iso(START + (32 if CONTROL else 8) * 3600), duration_min=480)
seen = []
for _ in range(4):
    f.wait(20)
    seen.append(warnings())
f.until(START + 5 * 3600)
over = [kw for kw in f.quarters(["t0"], START, START + 5 * 3600).values() if kw > 62]
need(over, "the evening overloaded nothing")
verdict(
    not any(seen),
    f"alarms before the order: {before}; every 20 minutes after it: {seen}; by 20:00 the transformer was over its 62 kW for {15 * len(over)} minutes, at up to {max(over):.1f} kW",
)
