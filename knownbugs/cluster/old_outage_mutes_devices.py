#!/usr/bin/env python3
"""A cluster with no meter feed is down for three hours, outside any event, and comes back with every clock right. Then an event is called,
and all restart again, two of them an hour ahead. All 20 devices have the right time, and so has server c.
Expected: the cluster takes c's clock. --control makes the first outage a short one. The outage is made by moving every clock, the devices' too."""

import wallclock
from _links import *

c = Cluster(speed=0, shards=2)
f = Fleet(c, feeders=1, per_feeder=1, homes=20)
f.meter = lambda row: None
time.sleep(3)
outage = 0 if CONTROL else 3 * 3600
for n in c.names:
    c.kill(n)
for d in f.devs:
    d.offline = True
time.sleep(2)
c.now = lambda: time.time() + outage
time.sleep(2)
for n in c.names:
    wallclock.start(c, n, outage)
c.ready()
time.sleep(3)
for d in f.devs:
    d.offline = False
time.sleep(14)
c.call(c.soon(15), 120, 0.5)
time.sleep(3)
say("unproven:", metric(c, "a", "rebound_clock_unproven_seconds"))
for n in c.names:
    c.kill(n)
for n in c.names:
    wallclock.start(c, n, outage + 3600 * (n != "c"))
c.ready()
time.sleep(40)
off = round(uniso(c.ok("GET", "/v1/status")["now"]) - c.now())
sure = not any(m.get("clock_doubted") for m in members(c, "a"))
say(health(c, "a").get("problems"))
verdict(abs(off) > 60 and sure, f"in an event, the cluster's time is {off} s off, and it is {'sure' if sure else 'not sure'} of it")
