#!/usr/bin/env python3
"""b lags in the control group and not in the shard, when a few changes are made, the last a shortening of an event. All stop; a comes back on an
earlier disk, c not at all, and the gate is forced. Those changes may be lost. Then the event is cancelled, and that is confirmed.
Expected: the cut leaves the homes' plans. --control lets b keep up."""

from _links import *

c = Linked(speed=20, shards=1)
f = Fleet(c, feeders=1, per_feeder=2)
c.wait(2)
start = c.soon(30)
c.call(start, 60, 1)
c.wait(1)
c.kill("a")
shutil.copytree(c.dir + "/a/store", c.tmp + "/old")
c.start("a")
c.ready()
time.sleep(1)
for n in "ab":
    c.ok("PUT", f"/v1/cluster/members/{n}/drain")


def write():  # only in the control group, which takes more than the shard does meanwhile
    for _ in range(30):
        c.ok("POST", "/v1/operators", dict(name="v" + rid()[:12], role="viewer"), on="c")


before = {p: p.sent for p in c.between("c", "b")}
streams = c.log_streams("c", "b", write)
need(streams, "finding the connection for entries")
max(streams, key=lambda p: p.sent - before.get(p, 0)).dead = not CONTROL
for i in range(10, 16):
    c.ok("PUT", f"/v1/homes/h{i}/opt-out", {"from": iso(start + 86400), "until": iso(start + 2 * 86400)}, on="c")
c.ok("POST", "/v1/events/1/changes", dict(request_id=rid(), by_min=-10), on="c")
time.sleep(1)
for n in "abc":
    c.kill(n)
shutil.rmtree(c.dir + "/a/store")
shutil.copytree(c.tmp + "/old", c.dir + "/a/store")
c.start("a")
c.start("b")
f.gateways = ["a", "b"]
need(within(30, lambda: c.cli("cluster", "force-gate", "--accept-loss")[0] == 0 and c.api("GET", "/readyz")[0] == 200, 1), "forcing the gate")
c.ready(["a", "b"])
c.wait(2)
cut = lambda: sum(any(d.cap(start // 60 + m) == 0 for m in range(5, 45)) for d in f.devs)
if cut() <= 20:
    verdict(False, "the forcing itself has taken the cut out")
code, answer = c.api("POST", "/v1/events/1/changes", dict(request_id=rid(), cancel=True))
c.wait(4)
event = c.ok("GET", "/v1/events/1")["event"]
say("cancel:", code, "| phase", event["phase"], "cancelled", event.get("cancelled"), "| outstanding", c.ok("GET", "/v1/outstanding"), "|", c.alarms())
verdict(code == 200 and cut() > 20, f"four minutes after the cancel, {cut()} of 40 homes hold the cut")
