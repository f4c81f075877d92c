#!/usr/bin/env python3
"""Five 50 kVA transformers with 20 homes each are called for 0.4 kW a home and two hours, with ten minutes' notice. Nothing else changes.
All links stay up for eight minutes, so every wave of plans is answered, and then fail. Expected: no `at_risk` alarm, and the plans
keep homes within 1.95 degrees of their setpoint (H4, L10). --control has 60 kVA transformers."""

from _homes import *

seed = int(os.environ.get("SEED", 1))
kva = 60 if CONTROL else 50
c = Cluster(servers=1, shards=1, speed=int(os.environ.get("SPEED", 15)))
f = Homes(c, feeders=1, per_feeder=5, kva=kva, seed=seed)
c.wait(3)
start = c.soon(10)
end = start + 17 * 3600
called = c.now()
need(c.call(start, 120, 0.4)["decision"] != "refused", "the call is refused")
c.wait(float(os.environ.get("WAIT", 8)))
risk = c.alarms().get("at_risk", 0)
f.coast(end)
worst = min(f.devs, key=lambda d: d.coldest)
say("the coldest home has", show(worst.plan))
say(
    "plans a home",
    round(sum(len(d.plans) for d in f.devs) / 100, 1),
    "; the last came",
    round((max(p["got"] for d in f.devs for p in d.plans) - called) / 60, 1),
    "minutes after the call",
)
cold = sum(d.coldest < 21 - 1.95 for d in f.devs)
over = lambda load: sum(load[t][m][0] / load[t][m][1] > kva for t in load for m in load[t] if m * 60 >= start)
verdict(
    cold > 0 or risk > 1,
    f"{cold} of 100 homes fall over 1.95 degrees (coldest {worst.coldest:.2f}); at_risk on {risk} of 5; "
    f"minutes over the rating: {over(f.load)}, and {over(f.twin_load)} with no event; highest quarter hour {max(f.peak(t, start, end)[0] for t in f.by_t)} kW",
)
