#!/usr/bin/env python3
"""In mid-cut, eight homes of each transformer lose their links, and keep their turns. Five minutes later the shard is handed to another server,
and the other twelve homes are released at once, without force. Expected: as many get 409 as with no handover (C7).
--control leaves the shard where it is."""

from _homes import *

c = Cluster(servers=3, shards=1, speed=30)
f = Homes(c, feeders=1, per_feeder=3, kva=56)
c.wait(3)
start = c.soon(4)
need(c.call(start, 30, 1)["decision"] != "refused", "the call is refused")
c.until(start + 22 * 60)
for ds in f.by_t.values():
    for d in ds[:8]:
        d.offline = True
c.wait(5)
silent = lambda: sum(d.get("silent", 0) for d in c.ok("GET", "/v1/transformers/t0/ledger")["devices"])
need(silent() == 8, "the homes are not silent")
if not CONTROL:
    c.ok("POST", "/v1/cluster/moves", dict(shards=[1]))
say(silent(), "homes of t0 count as silent")
codes = {}


def release(t):
    codes[t] = [c.api("POST", f"/v1/homes/{d.home}/release", dict(request_id=rid()))[0] for d in f.by_t[t][8:]]


jobs = [threading.Thread(target=release, args=(t,)) for t in f.by_t]
[j.start() for j in jobs]
[j.join() for j in jobs]
at_ = c.now()
c.wait(8)
f.coast(at_ + 3 * 3600)
limit = c.ok("GET", "/v1/transformers/t0/ledger")["transformer"]["limit_kw"]
peaks = [f.peak(t, at_, at_ + 5400)[0] for t in f.by_t]
verdict(
    max(peaks) > limit,
    f"{[x.count(200) + x.count(204) for x in codes.values()]} of 12 releases are accepted; the transformers carry {peaks} kW for a quarter hour, on a limit of {limit}",
)
