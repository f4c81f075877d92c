#!/usr/bin/env python3
"""In a cut, planning is frozen. Ten connected residents turn their thermostats down to 13 C, and say so in their reports. Then the event is
cancelled, and they are sent new plans. No plan's floor may be under 12 C; theirs are 10.5 C. Control: no freeze."""

from _homes import *

c = Cluster(servers=1, speed=60, shards=1)
f = Homes(c, feeders=1, per_feeder=2)
c.wait(4)
start = c.soon(6)
c.call(start, 120, 1.2)
c.until(start + 900)
if not CONTROL:
    assert c.cli("freeze", "--reason", "bad data")[0] == 0
down = f.devs[::4]
for d in down:
    d.setpoint = 13
c.wait(12)
since = c.now()
assert f.view(down[0])["setpoint_c"] == 13
assert c.cli("event", "cancel", "1", "--yes")[0] == 0
c.wait(5)
sent = [p for d in down for p in d.plans if p["got"] > since]
low = [p for p in sent if p["floor"] > 100 and holds(p, p["got"], p["got"] + 86400)]
verdict(
    low,
    f"of {len(sent)} plans sent to homes that had reported 13 C for 12 minutes, {len(low)} hold the home with a floor of {sorted({13 - p['floor'] / 100 for p in low})} C",
)
