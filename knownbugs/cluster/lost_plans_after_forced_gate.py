#!/usr/bin/env python3
"""An event is lost by `force-gate --accept-loss` with an old disk, as the documents allow. The devices still hold its plans, and name them
in every report. Then one home is made medical and another is released, and both changes are confirmed.
Expected: the homes are freed, or the cluster says that it cannot tell, as it does after a restore. --control keeps the current disk."""

from _links import *

c = Cluster(speed=30, shards=2)
f = Fleet(c, feeders=1, per_feeder=3)
c.wait(2)
c.kill("a")
shutil.copytree(c.dir + "/a/store", c.tmp + "/old")
c.start("a")
c.ready()
time.sleep(1)
c.kill("b")
f.gateways = ["a", "c"]
time.sleep(4)
start = c.soon(20)
c.call(start, 60, 1)
c.wait(2)
cut = [d for d in f.devs if sum(d.cap(start // 60 + m) == 0 for m in range(3, 15)) > 8]
need(len(cut) > 2, "homes that are cut early in the event")
medical, released = cut[:2]
c.kill("a")
c.kill("c")
if not CONTROL:
    shutil.rmtree(c.dir + "/a/store")
    shutil.copytree(c.tmp + "/old", c.dir + "/a/store")
c.start("a")
c.start("b")
f.gateways = ["a", "b"]
need(within(30, lambda: c.cli("cluster", "force-gate", "--accept-loss")[0] == 0 and c.api("GET", "/readyz")[0] == 200, 1), "forcing the gate")
c.ready(["a", "b"])
c.wait(3)
a = c.upload("fleet", homes=f"home_id,transformer_id,medical\n{medical.home},{medical.t},yes")[0]
b = c.api("POST", f"/v1/homes/{released.home}/release", dict(request_id=rid(), reason="resident called"))
need(c.now() < start - 120, "acting before the start")
say("medical:", a, "| release:", b)
c.until(start + 15 * 60)
outstanding = c.ok("GET", "/v1/outstanding")
view = c.ok("GET", f"/v1/homes/{medical.home}")["devices"][0]
say("outstanding:", outstanding, "| alarms:", c.alarms(), "|", view["summary"])
held = [d.held_off(start, start + 900) for d in (medical, released)]
told = view.get("plan_unknown") or any(v for v in outstanding.values() if isinstance(v, int)) or a != 200
verdict(held[0] > 5 and not told, f"in the first 15 minutes the medical home was held off for {held[0]}, and the released home for {held[1]}")
