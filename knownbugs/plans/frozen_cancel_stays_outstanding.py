#!/usr/bin/env python3
"""Eight homes in ten have a battery. Two events are admitted whole for the same 90 minutes, 40 kW and 180 kW. In a freeze the large one is
cancelled before the start. Expected: ten minutes later no reachable home is outstanding (C1, C8), and the 40 kW are delivered (C10).
--control calls only the small event, and freezes."""

from _homes import *

c = Cluster(servers=1, shards=1, speed=60)
f = Homes(c, feeders=1, per_feeder=10, batteries=0.8)
c.wait(4)
start = c.soon(12)
small = c.call(start, 90, 0.2)
need(small["admitted_kw"] > 0, "the call is refused")
if not CONTROL:
    large = c.call(start, 90, 0.9)
c.wait(3)
freeze(c)
if not CONTROL:
    change(c, large["id"], cancel=True)
c.wait(15)
left, alarms, short = owed(c), c.alarms(), next(e for e in c.ok("GET", "/v1/events") if e["id"] == small["id"]).get("shortfall")
f.coast(start + 5460)
supplying = sum(any(w > 0 for _, w in d.plan["discharge"]) for d in f.devs if d.plan)
verdict(
    left > 0 or bool(short),
    f"outstanding {left}; alarms {alarms}; batteries that still supply: {supplying}; {small['admitted_kw']} kW stand; "
    f"cut by quarter hour: {[round(f.cut_kw(start + k * 900, start + k * 900 + 900)) for k in range(6)]}; shortfall: {short and short['reason']}",
)
