#!/usr/bin/env python3
"""All servers have restarted, with right clocks. Two devices of twenty are connected, and both have clocks a day ahead. Two are too few to
be believed. Then their shard moves to another server. Expected: the cluster's time stays right. --control leaves the shard where it is."""

from _links import *

c = Cluster(speed=0, shards=1)
f = Fleet(c, feeders=1, per_feeder=1, homes=20)
time.sleep(3)
for d in f.devs:
    d.offline = True
time.sleep(2)
for n in c.names:
    c.kill(n)
for n in c.names:
    c.start(n)
c.ready()
time.sleep(14)  # for the leaders to settle
for d in f.devs[:2]:
    d.mangle = lambda d, r: r.update(at=r["at"] + 86400_000)
    d.offline = False
off = lambda: round(uniso(c.ok("GET", "/v1/status")["now"]) - time.time())
time.sleep(12)
need(abs(off()) < 5, "the right time before the move")
if not CONTROL:
    c.ok("POST", "/v1/cluster/moves", dict(shards=[1]))
moved = within(25, lambda: abs(off()) > 60, 1)
time.sleep(3)
say(health(c, "a").get("problems"))
verdict(moved, f"the cluster's time is {off()} s off")
