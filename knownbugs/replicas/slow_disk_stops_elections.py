#!/usr/bin/env python3
"""Of three servers, one has a disk that takes 3 s to sync, far short of the 10 s at which it counts as down. The server that leads then dies.
Expected: the two that are left are a majority, so they elect leaders and confirm a change within 90 s, which is thirty syncs.
--control has syncs of 0.3 s."""

from _replicas import *

c = Cluster(shards=4, speed=1)
f = Homes(c, feeders=4, per_feeder=1, homes=2, history=False)
time.sleep(3)
need(within(20, lambda: c.layout()[0]), "a leader")
leader = c.layout()[0]
slow, fast = [n for n in c.names if n != leader]
sure(c, "POST", "/v1/simulation/faults", dict(fsync_ms=300 if CONTROL else 3000), on=slow)
time.sleep(4)
c.kill(leader)
began = time.time()


def change():
    return c.api("PUT", "/v1/freeze", dict(frozen=True, reason="test"), on=fast, timeout=max(1, began + 90 - time.time()))[0] in (200, 204)


works = within(90, change, 1)
took = time.time() - began
shards = sure(c, "GET", "/v1/cluster", on=fast)["shards"]
verdict(
    not works,
    (f"a change was confirmed after {took:.0f} s" if works else f"no change was confirmed in {took:.0f} s")
    + f"; {sum(not s.get('owner') for s in shards)} of 4 shards have no owner; their terms are {[s['epoch'] for s in shards]}",
)
