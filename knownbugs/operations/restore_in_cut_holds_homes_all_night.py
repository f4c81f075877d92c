#!/usr/bin/env python3
"""An event is armed, and backed up before it begins. After an hour of its cut the disks are lost. The backup is restored, and the event is
cancelled as the runbook says. Every device is in touch. Expected: homes recover as after any cancel in mid-cut, and none stays outstanding.
The control takes the backup in the cut's second minute."""

from _ops import *

c = Cluster(servers=1, shards=1, speed=80)
f = Returning(c, feeders=1, per_feeder=3, homes=20, kva=50)
c.wait(5)
start = c.soon(12)
c.call(start, 120, 1)
c.until(start + 100 if CONTROL else start - 480)
file = backup(c)
c.until(start + 3600)
restore(c, file)
c.wait(4)
assert change(c, 1, cancel=True)[0] == 200
cancelled = c.now()
c.wait(60)
hours = sorted(round((end_of(d.plan) * 60 - cancelled) / 3600, 1) for d in f.devs)
outstanding = c.ok("GET", "/v1/outstanding")
say(f"an hour after the cancel: outstanding {outstanding}; alarms {c.alarms()}; coldest home {min(d.coldest for d in f.devs):.1f} C")
say(f"hours from the cancel until homes are free: least {hours[0]}, median {hours[30]}, most {hours[-1]}")
sys.exit(outstanding["reachable"] > 0)
