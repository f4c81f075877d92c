#!/usr/bin/env python3
"""The link between two servers breaks, on all their ports. Devices are connected to one of the two, and their shard's owner is the other.
A cancel is confirmed through the third. Expected: the third carries it, and the homes have it within 20 s. --control leaves the link whole."""

from _links import *

c = Linked(speed=0, shards=2)
f = Fleet(c, feeders=1, per_feeder=3)
time.sleep(14)  # for the leaders to settle
owner = c.layout()[1]["f0"]
G, third = [n for n in c.names if n != owner]
f.gateways = [G]
for d in f.devs:
    f.drop(d)
need(within(10, lambda: all(d.sock for d in f.devs)), "moving the devices")
time.sleep(2)
start = c.soon(15)
c.call(start, 60, 1)
cut = lambda: sum(any(d.cap(start // 60 + m) == 0 for m in range(60)) for d in f.devs)
need(within(10, lambda: cut() > 50), "plans")
f.gateways = list(c.names)
if not CONTROL:
    c.sever((owner, G))
time.sleep(3)
c.ok("POST", "/v1/events/1/changes", dict(request_id=rid(), cancel=True), on=third)
within(20, lambda: cut() == 0)
say("alarms:", c.alarms(third))
verdict(cut() > 0, f"20 s after the cancel, {cut()} of 60 connected homes still hold the cut")
