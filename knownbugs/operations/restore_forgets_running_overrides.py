#!/usr/bin/env python3
"""A backup is taken in a cut. Then residents of 8 of a transformer's 20 homes override, which is recorded, and the backup is restored.
Their devices say in every report that they are overridden. Expected: the event and the homes' views show them as overriding, and not as
held. The control takes the backup after the overrides."""

from _ops import *

c = Cluster(servers=1, shards=1, speed=60)
f = Returning(c, feeders=1, per_feeder=1, homes=20, kva=50)
c.wait(5)
start = c.soon(5)
admitted = c.call(start, 90, 1)["admitted_kw"]
c.until(start + 120)
file = backup(c)
c.wait(2)
own = f.devs[:8]
for d in own:
    f.override(d)
assert eventually(lambda: all(d.recorded for d in own))
if CONTROL:
    file = backup(c)
restore(c, file)
c.wait(25)
e = c.ok("GET", "/v1/events/1")
m = int(c.now() // 60)
assert all(d.until > m for d in own)
say(
    f"25 minutes after the restore: {e['homes']}; admitted {admitted} kW, expected {e['event'].get('expected_kw')}, true cut {f.cut_kw(c.now() - 900, c.now()):.1f}; alarms {c.alarms()}"
)
say([x["summary"] for x in c.ok("GET", "/v1/homes/h0")["devices"]])
sys.exit(e["homes"]["overriding"] < 8 and e["homes"]["held"] > 12)
