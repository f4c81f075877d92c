#!/usr/bin/env python3
"""A protected street has a power cut. As its homes pick up, seven that have since lost their links are found to be on the next transformer.
An operator moves them, and an import corrects their heaters' ratings. Then the two servers that do not own the shard get new disks, one after the other.
Expected: all servers keep the same state, and every plan that a device gets is in the record. --control leaves the ratings alone."""

from _replicas import *

c = Cluster(shards=1, speed=40)
f = Homes(c, feeders=1, per_feeder=2, homes=20, kva=60)
for n in "bc":
    sure(c, "PUT", f"/v1/cluster/members/{n}/drain")
c.wait(3)
sure(c, "POST", "/v1/protections", dict(request_id=rid()))
street = f.by_t["t0"]
need(within(60, lambda: all(d.plan and d.plan["pickup"] for d in street)), "pickup schedules")
c.wait(1)
f.power_cut(street, 20)
c.wait(3)
moved = street[::3]
for d in moved:
    d.offline = True
    sure(c, "PUT", f"/v1/homes/{d.home}/transformer", dict(transformer="t1"))
if not CONTROL:
    need(c.upload("fleet?confirm=true", devices="device_id,rated_kw\n" + "\n".join(f"{d.id},5" for d in moved))[0] == 200, "the import")
for n in "bc":
    new_disk(c, n)
    sure(c, "PUT", f"/v1/cluster/members/{n}/drain")
differs = within(150, lambda: alarms(c, "replica_differs"), 1)
time.sleep(3)
for a in alarms(c, "replica_differs"):
    say(a["message"])
got = {(d.id, p["version"]) for d in street for p in list(d.plans)}
recorded = {
    (r["device"], r["plan"]["version"]) for t in f.by_t for r in sure(c, "GET", f"/v1/record?transformer={t}", on="b") if isinstance(r.get("plan"), dict)
}
need(got & recorded, "a record of plans")
verdict(
    differs or got - recorded,
    f"{sum(log(c, n).count('state differs') for n in c.names)} times a server differed from the majority; {len(got - recorded)} of the {len(got)} plans that devices got are not in the record",
)
