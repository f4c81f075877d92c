#!/usr/bin/env python3
"""Late in a cut, 8 of a transformer's 20 thermostats lose their memory. They say so in every report (`fault` 2, `held` 0), and heat, as protocol.md
has them do. Their neighbours are in touch and can be held back, so the transformer should stay within its limit. The ledger goes on counting the
eight as held, and gives their watts away. Control: the same eight are overridden by their residents."""

from _homes import *

c = Cluster(servers=1, speed=120, shards=1)
f = Homes(c, feeders=1, per_feeder=2, kva=52)
c.wait(5)
start = c.soon(8)
c.call(start, 70, 1)
end = start + 70 * 60
c.until(end - 900)
lost = [d for d in f.by_t["t0"] if d.plan and d.cap(end // 60 + 15) == 0][:8]
assert len(lost) >= 5


def strike():
    for d in lost:
        if CONTROL:
            f.override(d)
        else:
            f.wipe(d)
            d.fault = 2


f.do(strike)
c.until(end + 600)
view = f.view(lost[0])
street = c.ok("GET", "/v1/transformers/t0/ledger")["transformer"]
c.until(end + 46 * 60)
kw = [x for m in range(45) if (x := f.kw("t0", end // 60 + m)) is not None]
peak = max(sum(kw[i : i + 15]) / 15 for i in range(len(kw) - 14))
say(f"{len(lost)} devices; one of them: {view.get('summary')!r}; at risk {street['at_risk_kw']} kW; alarms {c.alarms()}")
verdict(peak > 1.08 * street["limit_kw"], f"the worst quarter hour after the cut carried {peak:.1f} kW, against a limit of {street['limit_kw']:.1f}")
