#!/usr/bin/env python3
"""A two-hour event is armed and backed up before it begins. After the restore, three of each transformer's twenty devices are silent.
Expected: the event is unconfirmed, and cuts no home that is in touch. The control has no silent device."""

from _ops import *

c = Cluster(servers=1, shards=1, speed=70)
f = Returning(c, feeders=1, per_feeder=4, homes=20, kva=50)
c.wait(5)
start = c.soon(14)
e = c.call(start, 120, 1)
c.wait(3)
file = backup(c)
for ds in [] if CONTROL else f.by_t.values():
    for d in ds[:3]:
        d.offline = True
time.sleep(0.5)
restore(c, file)
c.until(start + 90 * 60)
assert c.ok("GET", "/v1/events/1")["event"]["unconfirmed"]
held = sorted((d.held_off(start, start + 90 * 60) for d in f.devs if not d.offline), reverse=True)
say(c.ok("GET", "/v1/outstanding"), c.alarms())
say("minutes held off in the first 90, worst homes in touch:", held[:12])
sys.exit(held[0] > 15)
