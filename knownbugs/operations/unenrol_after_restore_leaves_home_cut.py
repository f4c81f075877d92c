#!/usr/bin/env python3
"""An event is called after the backup, and the cluster is restored in mid-cut. Five homes are out of touch for a few minutes, and are unenrolled
meanwhile. Expected: they count as outstanding, are let in when they return, and their lost plans are lifted. The control excludes them on medical grounds instead."""

from _ops import *

c = Cluster(servers=1, shards=1, speed=30)
f = Returning(c, feeders=1, per_feeder=5, homes=8, kva=60)
c.wait(3)
file = backup(c)
start = c.soon(3)
c.call(start, 120, 1)
c.until(start + 60)
m = int(c.now() // 60)
homes = [next(d for d in ds if all(d.cap(m + k) == 0 for k in range(30))) for ds in f.by_t.values()]
for d in homes:
    d.offline = True
time.sleep(0.5)
restore(c, file)
c.wait(2)
for d in homes:
    c.ok("PUT", f"/v1/homes/{d.home}/medical", {}) if CONTROL else c.ok("DELETE", f"/v1/homes/{d.home}")
c.wait(1)
say("once confirmed: outstanding", c.ok("GET", "/v1/outstanding"), "alarms", c.alarms())
for d in homes:
    d.offline = False
c.wait(10)
t = c.now()
c.wait(4)
held = [d for d in homes if d.held_off(t, t + 180)]
say("outstanding", c.ok("GET", "/v1/outstanding"), "; refused at login:", sum(d.refused != 0 for d in homes))
say(f"still held off 10 minutes after their return: {len(held)} of {len(homes)}")
sys.exit(len(held) > 0)
