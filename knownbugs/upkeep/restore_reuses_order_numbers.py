#!/usr/bin/env python3
"""Order 1 protects f0 after a backup. After a restore, another operator protects f1, and the first then ends "order 1".
Expected: 404, since numbers are not given again, as with events. With --control the backup is taken after the first order."""

from _upkeep import *

c = Cluster(servers=1, shards=1, speed=30)
f = Devices(c, feeders=2, per_feeder=1, homes=5)
file: str = backup(c)
mine: int = c.ok("POST", "/v1/protections", dict(request_id=rid(), scope=["f0"]))["id"]
if CONTROL:
    file = backup(c)
restore(c, file)
c.wait(2)
theirs: int = c.ok("POST", "/v1/protections", dict(request_id=rid(), scope=["f1"]))["id"]
say(c.cli("protect", "end", str(mine), "--yes"))
state: str = next(o["state"] for o in get(c, "/v1/protections") if o["scope"] == ["f1"])
verdict(state == "ended", f"the orders were numbered {mine} and {theirs}; after the end of the first, f1's is {state}")
