#!/usr/bin/env python3
"""Thermostats whose clocks are 20 minutes slow, and that do not ask the time, follow their plans 20 minutes late and date their reports by the
same clock. The report of a 45-minute cut should be near the truth, or else the devices should be named. Control: their clocks are right."""

from _homes import *


def prepare(d):
    d.skew = 0 if CONTROL else -1200


c = Cluster(servers=1, speed=90, shards=1)
f = Homes(c, feeders=1, per_feeder=6, prepare=lambda d: int(d.home[1:]) % 3 and prepare(d))
c.wait(5)
start = c.soon(10)
e = c.call(start, 45, 1.2)
c.wait(3)
c.ok("PUT", "/v1/freeze", {"frozen": True, "reason": "keep the first plans"})
c.until(start + (45 + 25) * 60)
n, named, alarms = len(f.devs), f.doubts(), c.alarms()
slow = [d for d in f.devs if d.skew]
reported, true = c.ok("GET", "/v1/events/1/reduction")["mean_kw"] / n, f.cut_kw(start, start + 45 * 60) / n
noticed = sum(d.id in named for d in slow) > len(slow) / 2 or any("clock" in a for a in alarms)
verdict(
    abs(reported - true) > 0.17 and not noticed,
    f"admitted {e['admitted_kw'] / n:.2f} kW a home, reported {reported:.2f}, true {true:.2f}; {len(named)} of {len(slow)} slow devices named; alarms {alarms}",
)
