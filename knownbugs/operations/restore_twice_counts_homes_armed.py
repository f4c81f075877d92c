#!/usr/bin/env python3
"""A backup is restored and an event is called, which gets the id 1001. That cluster is lost too, the same backup is restored, and
another event is called, for another time. The six homes of one transformer come back late, and send back the plan of the lost event.
Expected: the new event counts as armed only homes that have had a plan which cuts in it, and its record has no plan of the lost one.
The control calls no event in the first restored cluster."""

from _ops import *

c = Cluster(servers=1, shards=1, speed=30)
f = Returning(c, feeders=1, per_feeder=5, homes=6, kva=40)
c.wait(3)
file = backup(c)
restore(c, file)
assert eventually(lambda: "restore_pending" not in c.alarms())
c.wait(2)
if not CONTROL:
    lost = c.call(c.soon(4), 60, 1)
    assert eventually(lambda: all(d.held for d in f.by_t["t4"])), lost
    say("the lost event has the id", lost["id"])
late = f.by_t["t4"]
for d in late:
    d.offline = True
time.sleep(1.2)
restore(c, file)
c.wait(4)
start = c.soon(600)
e = c.call(start, 40, 1)
say("the new event has the id", e["id"], e["decision"])
c.wait(3)
c.ok("PUT", "/v1/freeze", dict(frozen=True, reason="so that the counts stand still"))
for d in late:
    d.offline = False
c.wait(5)
shown = c.ok("GET", f"/v1/events/{e['id']}")["homes"]["armed"]
generation = c.ok("GET", "/v1/cluster")["generation"]
true = sum(
    any(p["adopted"] and p["version"] >> 32 == generation and any(at(p["caps"], start // 60 + m) == 0 for m in range(40)) for p in d.plans) for d in f.devs
)
rows = [r for r in c.ok("GET", f"/v1/record?event={e['id']}") if r["kind"] == "plan" and r["plan"]["version"] >> 32 != generation]
say(f"plans of the lost event in the new one's record: {len(rows)}")
say(f"armed: {shown} shown, {true} true")
sys.exit(shown > true and any(d.held for d in late) or len(rows) > 0)
