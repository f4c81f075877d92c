#!/usr/bin/env python3
"""A backup is restored on a machine whose clock is ahead, and a transformer with two homes is shed. The same backup is then restored on a right clock,
and both homes are released. Expected: a release lifts a plan that the backup never saw. The control's first clock is right."""

from _ops import *

c = Cluster(servers=1, shards=1, speed=30)
f = Returning(c, feeders=1, per_feeder=4, homes=2, kva=25)
c.wait(3)
file = backup(c)
homes = f.by_t["t0"]
if not restore_on_wrong_clock(c, file, 0 if CONTROL else 120):
    sys.exit(0)
c.wait(4)
c.ok("POST", "/v1/transformers/t0/shed", dict(request_id=rid(), duration_min=90))
c.wait(3)
homes = [d for d in homes if d.cap(int(c.now() // 60) + 20) == 0]
assert homes
restore(c, file)
c.wait(3)
say([c.api("POST", f"/v1/homes/{d.home}/release", dict(request_id=rid(), force=True))[0] for d in homes])
c.wait(8)
held = [d for d in homes if d.cap(int(c.now() // 60)) != FREE]
say(
    "generation of the cluster",
    c.ok("GET", "/v1/cluster")["generation"],
    "and of their plans",
    [d.held >> 32 for d in homes],
    "; outstanding",
    c.ok("GET", "/v1/outstanding"),
    c.alarms(),
)
say(f"released homes still under their plans 8 minutes later: {len(held)} of {len(homes)}")
sys.exit(len(held) > 0)
