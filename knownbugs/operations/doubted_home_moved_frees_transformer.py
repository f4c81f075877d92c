#!/usr/bin/env python3
"""Ten homes are armed after the backup, and fall silent. After the restore they are moved to another transformer. Expected: both transformers go on allowing for
their unknown plans, as for any moved home's, so no new cut is booked on the first. The control moves none."""

from _ops import *

c = Cluster(servers=1, shards=1, speed=30)
f = Returning(c, feeders=2, per_feeder=1, homes=20, kva=60)
c.wait(3)
moved = f.by_t["t0"][:10]
file = backup(c)
c.call(c.soon(25), 60, 1)
assert eventually(lambda: sum(d.held > 0 for d in moved) >= 8)
for d in moved:
    d.offline = True
time.sleep(0.5)
restore(c, file)
c.wait(3)
for d in [] if CONTROL else moved:
    c.ok("PUT", f"/v1/homes/{d.home}/transformer", {"transformer": "t1"})
c.wait(2)
say("restore_pending on", [a.get("transformer") or a.get("feeder") for a in c.ok("GET", "/v1/alarms") if a["code"] == "restore_pending"])
e = c.call(c.soon(10), 30, 1, scope=["f0"])
c.wait(3)
booked = sum(any(e["id"] in p["events"] for p in d.plans) for d in f.by_t["t0"])
say(f"a new call on t0 is {e['decision']} with {e['admitted_kw']} kW, and {booked} homes there get plans for it")
sys.exit(booked > 0)
