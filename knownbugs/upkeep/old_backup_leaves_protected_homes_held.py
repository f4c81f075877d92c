#!/usr/bin/env python3
"""A backup is taken on 982751f3. The cluster is upgraded, the upgrade is finished, and the fleet is protected. Then the backup is restored, so the cluster is at format 4.
The devices send their plans back, both transformers are given a limit with room for every home at once, and four homes are unenrolled.
Expected: those homes are freed within minutes. With --control the backup is taken after the upgrade has been finished."""

from _upkeep import *

c = founded_by("982751f3", servers=1, shards=1, speed=60)
f = Devices(c, feeders=1, per_feeder=2, homes=15, kva=39)
c.wait(3)
file = backup(c)
roll(c, "a", NEW)
finish_upgrade(c)
if CONTROL:
    file = backup(c)
c.wait(3)
c.ok("POST", "/v1/protections", dict(request_id=rid()))
homes = [f.home[h] for h in ("h3", "h4", "h20", "h21")]
need(eventually(lambda: all(held_ahead(c, d) > 120 for d in homes), 40), "the homes take turns")
c.wait(10)
restore(c, file)
c.wait(6)
need(eventually(lambda: "restore_pending" not in c.alarms(), 30), "every device has sent its plan back")
for t in f.by_t:
    c.ok("POST", f"/v1/transformers/{t}/derate", dict(request_id=rid(), limit_kw=75))
for d in homes:
    c.ok("DELETE", f"/v1/homes/{d.home}")
c.wait(45)
ahead = [held_ahead(c, d) for d in homes]
verdict(max(ahead) > 60, f"45 minutes after their unenrolment, the four homes are still to be held off for {ahead} minutes; alarms {c.alarms()}")
