#!/usr/bin/env python3
"""Event 1 is armed and cancelled, and a backup is taken. Event 2 is then called, the cluster is lost in its cut, and five residents override while it is down.
After the restore their notes arrive. Expected: they are not recorded or counted as overrides of event 1, which cut nobody. The control takes the backup in event 2's cut."""

from _ops import *

c = Cluster(servers=1, shards=1, speed=30)
f = Returning(c, feeders=1, per_feeder=2, homes=15)
c.wait(3)
c.call(c.soon(20), 30, 1)
c.wait(2)
assert change(c, 1, cancel=True)[0] == 200
c.wait(2)
if not CONTROL:
    file = backup(c)
start = c.soon(3)
c.call(start, 60, 1)
c.until(start + 60)
if CONTROL:
    file = backup(c)
homes = [d for d in f.devs if 2 in d.plan["events"]][:5]
assert all(d.plan["events"] == [2] for d in homes)
kill_all(c)
for d in homes:
    f.override(d)
c.wait(1)
restore(c, file)
c.wait(3)
rows = [r for r in c.ok("GET", "/v1/record?event=1&kind=override") or []]
count = c.ok("GET", "/v1/events/1")["homes"]["overriding"]
say(
    f"overrides in the record of event 1: {len(rows)}; it counts {count} homes as overriding; marked in its settlement:",
    sum(r["overrode"] for r in c.ok("GET", "/v1/events/1/settlement") or []),
)
sys.exit(len(rows) > 0 or count > 0)
