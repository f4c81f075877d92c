#!/usr/bin/env python3
"""A freeze is on in mid-cut. Two cars start charging behind each transformer (20 kW), and the meters show it for 25 minutes. Then homes are
released one by one, without force. Expected: the ledger has the higher load, what no longer fits is withdrawn or shown as at_risk (L5),
and a release that cannot fit gets 409 (C7). --control has no freeze."""

from _homes import *

c = Cluster(servers=1, speed=120)
f = Homes(c, feeders=1, per_feeder=3, kva=64)
c.wait(6)
start = c.soon(6)
need(c.call(start, 60, 1)["decision"] != "refused", "the call is refused")
c.until(start + 600)
if not CONTROL:
    freeze(c)
for t in f.by_t:
    f.extra[t] = 20
c.wait(25)
l = c.ok("GET", "/v1/transformers/t0/ledger")
now = c.now()
ahead = [m for m in l["minutes"] if now + 300 < uniso(m["at"]) < now + 3600]
say(f"other load is 36 kW, and the ledger has {ahead[0]['other_kw']:.0f}; at risk {max(m.get('at_risk_kw', 0) for m in ahead):.0f} kW; alarms {c.alarms()}")
accepted = [sum(c.api("POST", f"/v1/homes/{d.home}/release", dict(request_id=rid()))[0] in (200, 204) for d in ds) for ds in f.by_t.values()]
now = c.now()
c.wait(8)
f.coast(now + 3600)
limit = l["transformer"]["limit_kw"]
peaks = [f.peak(t, now, now + 1800)[0] for t in f.by_t]
verdict(min(peaks) > 1.1 * limit, f"{accepted} of 20 releases are accepted; the transformers carry {peaks} kW for a quarter hour, on a limit of {limit}")
