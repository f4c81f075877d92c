#!/usr/bin/env python3
"""Half of the devices report as usual and take no plan: a quarter get no downlinks, and a quarter still hold a version from another cluster's later
generation. A call is admitted on the strength of all, and half is delivered. Once their plans have lapsed unanswered, the event should show a
shortfall, or an alarm should name them. Nothing does, and they are promised again. Control: all take their plans."""

from _homes import *


def prepare(d):
    if not CONTROL and (i := int(d.home[1:])) % 2:
        d.deaf, d.held = i % 4 == 1, (7 << 32 | 3) * (i % 4 == 3)


c = Cluster(servers=1, speed=90, shards=1)
f = Homes(c, feeders=1, per_feeder=2, prepare=prepare)
c.wait(5)
start = c.soon(10)
admitted = c.call(start, 60, 1)["admitted_kw"]
told = set()
for m in range(5, 41, 5):
    c.until(start + m * 60)
    status = c.ok("GET", "/v1/events/1")
    told |= set(c.alarms()) - {"overload", "over_without_event", "at_risk"} | ({"shortfall"} if status["event"].get("shortfall") else set())
true = f.cut_kw(start, start + 2400)
again = c.call(c.soon(720), 60, 1)["admitted_kw"]
verdict(
    true < 0.8 * admitted and not told,
    f"admitted {admitted:.1f} kW, delivered {true:.1f}; homes {status['homes']}; told: {sorted(told) or 'nothing'}; the next call is admitted at {again:.1f} kW",
)
