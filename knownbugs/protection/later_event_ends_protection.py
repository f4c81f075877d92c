"""A standing order protects eight tight transformers through their evening peak, and homes are taking turns. At 15:20 the operator calls a cut
for 02:00 that night. The thermostats speak version 1, so its preheating begins at midnight.
Expected: an event takes homes from protection only from when it needs them (protection.md), so the evening is still protected.
With --control no event is called."""

from _prot import *

c = Cluster(servers=1, shards=1, speed=120)
f = Grid(c, [("f0", 53, 20)] * 8, other=lambda t: evening(0.6, 0.7)(t + 3600), v1=1.0)
protect(c)
f.wait(20)
need(sum(end_of(d.plan) * 60 > START + 5 * 3600 for d in f.devs) > 120, "the order holds no homes")
if not CONTROL:
    event = insist(c, "POST", "/v1/events", dict(request_id=rid(), start=iso(START + 11 * 3600), duration_min=120, ask_kw_per_home=1))
    need(event.get("admitted_kw"), "the call was refused")
a, b = START + 3600, START + 5 * 3600
f.until(b)
over = lambda twin: [[kw for kw in f.quarters([t], a, b, twin).values() if kw > 53] for t in f.by_t]
real, unprotected = over(False), over(True)
quarters = sum(map(len, real))
need(sum(map(len, unprotected)) >= 12, "the evening would overload nothing")
verdict(
    quarters > 3,
    f"from 16:00 to 20:00, {sum(map(bool, real))} of 8 protected transformers passed their 53 kW, for {15 * quarters} minutes in all and at up to {max(sum(real, [0])):.1f} kW "
    f"({15 * sum(map(len, unprotected))} minutes with no protection); at 18:00 {sum(START // 60 + 180 in d.capped_min for d in f.devs)} of 160 homes took turns",
)
