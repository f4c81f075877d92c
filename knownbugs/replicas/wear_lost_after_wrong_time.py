#!/usr/bin/env python3
"""While the homes' links are down, all servers restart on clocks that are twelve hours ahead. Soon the clocks are mended and the homes return.
For the next three hours, all on the right time, the transformer's meter shows it far over its limit.
Expected: `transformer wear` counts those hours. --control restarts on right clocks."""

from _replicas import *

c = DayOld(shards=1, speed=120)
f = Homes(c, feeders=1, per_feeder=1, homes=10, kva=40)
c.wait(4)
for d in f.devs:
    d.offline = True
c.wait(1)
restart_all(c, 0 if CONTROL else 12)
c.wait(12)
set_clocks(c)
for d in f.devs:
    d.offline = False
need(within(40, lambda: right(c)), "the right time")
c.wait(5)
f.extra["t0"] = 35
began = c.now()
c.wait(180)
need(f.mean_kw("t0", began, c.now()) > 45, "the overload")
wear = sure(c, "GET", "/v1/wear")["list"][0]
verdict(
    wear["over_hours"] < 2,
    f"after 3 hours at {f.mean_kw('t0', began, c.now()):.0f} kW on a limit of {wear['limit_kw']}, wear shows {wear['over_hours']} hours over it, and a peak of {wear['peak_kw']} kW",
)
