#!/usr/bin/env python3
"""The link from control's leader to one follower fails, a home is moved to another shard in the next moment, and the other two disks are lost. The follower's disk is
salvaged and restored. The home's device is revoked, and the move is repeated. Expected: the home is behind one transformer, and the revoked password stays refused.
The control leaves the link whole. It tries up to three times."""

from _ops import *

c = Cluster(shards=2, speed=1)
assert (
    c.upload(
        "fleet",
        transformers="transformer_id,feeder,kva\nt0,f0,50\nt1,f1,50",
        homes="home_id,transformer_id,medical\n" + "".join(f"h{i},t{i % 2},no\n" for i in range(6)),
        devices="device_id,home_id,kind,rated_kw\n" + "".join(f"d{i},h{i},heat_pump,3\n" for i in range(6)),
    )[0]
    == 200
)
c.go()
for i in range(0, 2 if CONTROL else 6, 2):
    old = password(c, f"d{i}")
    control, owner, third = three_roles(c)
    c.ok("POST", "/v1/cluster/moves", dict(shards=[2], to=owner))
    time.sleep(1)
    if not CONTROL:
        c.block(control, [third])
    c.ok("PUT", f"/v1/homes/h{i}/transformer", {"transformer": "t1"}, on=control)
    time.sleep(0.1)
    kill_all(c)
    restore(c, salvage(c, third, f"s{i}")[0])
    time.sleep(3)
    homes = sum(t["homes"] for t in c.ok("GET", "/v1/transformers"))
    c.ok("POST", f"/v1/devices/d{i}/revoke")
    assert not accepted(c, f"d{i}", old)
    c.ok("PUT", f"/v1/homes/h{i}/transformer", {"transformer": "t1"})
    time.sleep(1)
    works = accepted(c, f"d{i}", old)
    say(
        f"the transformers have {homes} homes, and 6 are enrolled; after the repeated move the password that was revoked since the restore is accepted: {works}"
    )
    if works or homes != 6:
        sys.exit(1)
