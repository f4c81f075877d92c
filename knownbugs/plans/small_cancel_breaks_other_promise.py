#!/usr/bin/env python3
"""Two events are admitted whole for the same 90 minutes: 210 kW and 15 kW. In a freeze, the small one is cancelled before the start.
Expected: the 210 kW that stand are still delivered in every quarter hour (C8, C10, L10). --control freezes and cancels nothing.
--unfrozen leaves the freeze out, and the links fail five minutes after the cancel."""

from _homes import *

c = Cluster(servers=1, shards=1, speed=60)
f = Homes(c, feeders=1, per_feeder=15)
c.wait(4)
start = c.soon(12)
large, small = c.call(start, 90, 0.7), c.call(start, 90, 0.05)
need(large["decision"] == small["decision"] == "admitted", "a call is not admitted whole")
c.wait(3)
unfrozen = "--unfrozen" in sys.argv
if not unfrozen:
    freeze(c)
if not CONTROL:
    change(c, small["id"], cancel=True)
c.wait(5 if unfrozen else 15)
short = next(e for e in c.ok("GET", "/v1/events") if e["id"] == large["id"]).get("shortfall")
f.coast(start + 5460)
cuts = [round(f.cut_kw(start + k * 900, start + k * 900 + 900)) for k in range(6)]
verdict(
    min(cuts) < 0.95 * large["admitted_kw"],
    f"{large['admitted_kw']} kW stand, and {small['admitted_kw']} were to be cancelled; cut by quarter hour: {cuts}; shortfall: {short and short['reason']}",
)
