#!/usr/bin/env python3
"""A device's password is replaced, and every server has that. Later the link from a shard's owner to one follower fails, the home is moved into that shard in the
next moment, and the other two disks are lost. The follower's disk is salvaged and restored. Expected: the replaced password is still refused.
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
there = next(i for i in (0, 1) if c.ok("GET", "/v1/cluster")["shards"][0]["feeders"] == [f"f{i}"])
for i in range(1 - there, 2 if CONTROL else 6, 2):
    old = password(c, f"d{i}")
    new = c.ok("POST", f"/v1/devices/d{i}/reset")["password"]
    control, owner, third = three_roles(c)
    c.ok("POST", "/v1/cluster/moves", dict(shards=[2], to=third))
    time.sleep(1)
    if not CONTROL:
        c.block(owner, [third])
    c.ok("PUT", f"/v1/homes/h{i}/transformer", {"transformer": f"t{there}"}, on=control)
    time.sleep(0.1)
    kill_all(c)
    restore(c, salvage(c, third, f"s{i}")[0])
    time.sleep(3)
    works = accepted(c, f"d{i}", old), accepted(c, f"d{i}", new)
    say("the home is behind", c.ok("GET", f"/v1/homes/h{i}")["transformer"], "; accepted: the replaced password %s, the present one %s" % works)
    if works[0]:
        sys.exit(1)
