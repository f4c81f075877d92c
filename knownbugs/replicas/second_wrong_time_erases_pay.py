#!/usr/bin/env python3
"""Twenty homes give an hour's cut. After it, their links fail, and all servers restart on clocks that are a day ahead. An administrator gives the time
with `cluster set-time`, but in the wrong zone, five hours ahead. Minutes later the clocks are mended, the right time is given, and the homes return.
Expected: the event's settlement is as it was. --control gives the right time at once."""

from _replicas import *

c = DayOld(shards=1, speed=90)
f = Homes(c, feeders=1, per_feeder=1, homes=20, kva=75)
c.wait(4)
start = c.soon(10)
e = c.call(start, 60, 1)
need(e["decision"] != "refused", "the event")
c.until(start + 80 * 60)
before = settled(c, e["id"])
need(before > 10, "some pay")
for d in f.devs:
    d.offline = True
c.wait(1)
restart_all(c, 24)
time.sleep(8)
if not CONTROL:
    sure(c, "PUT", "/v1/cluster/time", dict(now=iso(c.now() + 5 * 3600)))
time.sleep(8)
set_clocks(c)
sure(c, "PUT", "/v1/cluster/time", dict(server="a", force=True))
for d in f.devs:
    d.offline = False
need(within(40, lambda: right(c)), "the right time")
c.wait(30)
after = settled(c, e["id"])
verdict(
    after < 0.85 * before, f"the rows came to {before:.1f} kWh before the wrong times, and to {after:.1f} kWh half an hour after them; alarms: {c.alarms()}"
)
