#!/usr/bin/env python3
"""Five homes have opted out from eight hours after the start of a 30-minute event. Before it starts, the event is extended to nine hours,
and so overlaps the opt-outs. Expected: it cuts none of them, or they show as outstanding.
--control extends first, and enters the opt-outs afterwards."""

from _homes import *

c = Cluster(servers=1, speed=60)
f = Homes(c, feeders=1, kva=80)
c.wait(4)
start = c.soon(12)
homes = [ds[4] for ds in f.by_t.values()]


def opt_out():
    for d in homes:
        c.ok("PUT", f"/v1/homes/{d.home}/opt-out", {"from": iso(start + 8 * 3600), "until": iso(start + 12 * 3600)})


if not CONTROL:
    opt_out()
e = c.call(start, 30, 1.2)
c.wait(3)
change(c, e["id"], by_min=510)
if CONTROL:
    opt_out()
c.until(start + 900)
held, left = {d.home: d.held_off(start, c.now()) for d in homes}, owed(c)
verdict(any(held.values()) and not left, f"minutes held off in the first quarter hour: {held}; outstanding {left}")
