#!/usr/bin/env python3
"""protocol.md lets energy totals move only once an hour. Such devices are silent for 30 minutes of an hour's cut, and return. An hour later every total has
moved, and the report's draw in the cut should be near the truth, or else be shown as unconfirmed. Control: their totals move all the time."""

from _homes import *


def prepare(d):
    d.shown, d.hour, d.phase = d.wh, None, int(d.home[1:]) * 60

    def mangle(d, r):
        if (hour := (d.reported + d.phase) // 3600) != d.hour:
            d.hour, d.shown = hour, d.wh
        r["drawn"] = d.shown

    if not CONTROL:
        d.mangle = mangle


c = Cluster(servers=1, speed=150, shards=1)
f = Homes(c, feeders=1, per_feeder=3, prepare=prepare)
f.meter = lambda row: None
c.wait(65)
start = c.soon(8)
c.call(start, 60, 0.6)
c.until(start + 600)
for d in f.devs:
    d.offline = True
c.until(start + 2400)
for d in f.devs:
    d.offline = False
c.until(start + 105 * 60)
points = c.ok("GET", "/v1/events/1/reduction")["points"][:60]
reported, unconfirmed = (sum(p[k] for p in points) / 60 for k in ("actual_kw", "unconfirmed_kw"))
true = sum(d.by_min.get(start // 60 + m, 0) for d in f.devs for m in range(60)) / 1000
verdict(
    abs(reported - true) - abs(unconfirmed) > 0.07 * len(f.devs),
    f"in the cut the devices drew {true:.1f} kWh; the report says {reported:.1f}, with {unconfirmed:.1f} unconfirmed",
)
