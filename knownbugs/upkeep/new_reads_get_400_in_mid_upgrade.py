#!/usr/bin/env python3
"""Server a has been upgraded from 982751f3, and the others, which own the shards, have not. An operator asks a for tonight's list, the wear and a pickup forecast.
Expected: an answer, or 409 with the reason, or 503. Not 400, which says that the request is at fault. With --control all three servers are upgraded."""

from _upkeep import *

c = founded_by("982751f3", servers=3, shards=1, speed=30)
f = Devices(c, feeders=1, per_feeder=2, homes=10)
c.wait(2)
for n in "abc" if CONTROL else "a":
    roll(c, n, NEW)
must(c.cli("cluster", "drain", "a"))
need(eventually(lambda: c.layout()[1].get("f0") in ("b", "c"), 30), "another server owns the shard")
time.sleep(2)
answers = dict(tonight=c.api("POST", "/v1/overloads", {}), wear=c.api("GET", "/v1/wear"), pickup=c.api("POST", "/v1/pickups", dict(scope=["f0"], out_min=45)))
verdict(
    any(code not in (200, 409, 503) for code, _ in answers.values()), str({k: code if code == 200 else (code, body) for k, (code, body) in answers.items()})
)
