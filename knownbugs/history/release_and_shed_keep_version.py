#!/usr/bin/env python3
"""Ana and Ben read the same transformer and the same home. Ana sheds the one and releases the other. Ben, who has seen neither, does the
same with the versions that he read. Expected: 409, saying what Ana did. With --control Ana derates and opts out, which do advance the versions."""

from _ops import *

c = Cluster(speed=30)
f = Fleet(c, feeders=1, per_feeder=2)
ana, ben = operator(c, "ana"), operator(c, "ben")
c.wait(4)
start = c.soon(4)
c.call(start, 60, 1)
c.until(start + 60)
home = next(d.home for d in f.by_t["t0"] if d.plan and d.plan["caps"])
tv, hv = c.ok("GET", "/v1/transformers/t1/ledger")["transformer"]["version"], c.ok("GET", f"/v1/homes/{home}")["version"]
shed = lambda who, minutes: c.api("POST", f"/v1/transformers/t1/shed?expected_version={tv}", dict(request_id=rid(), duration_min=minutes), token=who)
release = lambda who: c.api("POST", f"/v1/homes/{home}/release?expected_version={hv}", dict(request_id=rid(), force=True), token=who)
if CONTROL:
    c.ok("POST", "/v1/transformers/t1/derate", dict(request_id=rid(), limit_kw=55), token=ana)
    c.ok("PUT", f"/v1/homes/{home}/opt-out", {"from": day(1), "until": day(2)}, token=ana)
else:
    first = shed(ana, 30), release(ana)
    assert first[0][0] == 200 and first[1][0] < 300, first
second = shed(ben, 120)[0], release(ben)[0]
say(
    "Ben's shed and release, with versions from before Ana's:",
    second,
    "; sheds on t1:",
    [(e["called_by"], e["decision"], e["call"]["duration_min"]) for e in c.ok("GET", "/v1/events") if e.get("shed")],
)
sys.exit(second != (409, 409))
