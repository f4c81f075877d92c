#!/usr/bin/env python3
"""Under the last release two events are armed, planning is frozen for the upgrade, and the first event is cancelled. The cluster is upgraded
a quarter of an hour before that cut. Expected: this release withdraws it, freeze or not, or counts its homes as outstanding; at the latest
when the cancel is repeated. The control upgrades first, and cancels afterwards."""

from _ops import *

c = founded_by("1bad0f5", servers=1, shards=1, speed=45)
f = Returning(c, feeders=1, per_feeder=2, homes=15, kva=90)
c.wait(4)
start = c.soon(25)
c.call(start, 45, 0.7)
c.call(start + 3 * 3600, 45, 0.7)
c.wait(5)
assert sum(bool(d.plan) and d.plan["events"] == [1, 2] for d in f.devs) > 20
c.ok("PUT", "/v1/freeze", dict(frozen=True, reason="upgrade"))
if not CONTROL:
    assert change(c, 1, cancel=True)[0] == 200
c.wait(1)
upgrade(c)
start_all(c)
c.wait(2)
code, answer = change(c, 1, cancel=True)
assert code == 200 and answer["event"]["cancelled"] and c.now() < start - 240, answer
c.until(start + 30 * 60)
outstanding = c.ok("GET", "/v1/outstanding")
held = sum(d.held_off(start, start + 30 * 60) > 20 for d in f.devs)
say(f"{held} of 30 homes were held off for over 20 of the cancelled cut's first 30 minutes; outstanding {outstanding}; alarms {c.alarms()}")
sys.exit(held > 0 and not any(outstanding.values()))
