#!/usr/bin/env python3
"""The link from a shard's owner to one follower fails, a device is revoked in the next moment, and then the other two disks are lost.
The follower's disk is salvaged and restored. Expected: if the restored record shows the revocation, the old password is refused.
The control leaves the link whole. It tries up to four times, since a third server takes over a broken link after half a second."""

from _ops import *

c = Cluster(shards=1, speed=1)
enrol_few(c, 4)
c.go()
for device in ("d0", "d1", "d2", "d3")[: 1 if CONTROL else 4]:
    old = password(c, device)
    control, owner, third = three_roles(c)
    assert accepted(c, device, old)
    if not CONTROL:
        c.block(owner, [third])
    c.ok("POST", f"/v1/devices/{device}/revoke", on=control)
    time.sleep(0.1)
    kill_all(c)
    restore(c, salvage(c, third, device)[0])
    time.sleep(3)
    shown = [r["action"]["verb"] + " " + device for r in actions(c) if r["action"]["verb"] == "revoke" and device in str(r)]
    works = accepted(c, device, old)
    say(f"the restored record says {shown}; outstanding {c.ok('GET', '/v1/outstanding')}; the revoked password is accepted: {works}")
    if shown and works:
        sys.exit(1)
