#!/usr/bin/env python3
"""A server's disk slows to 0.2 s a sync, and hangs just as it takes a shard over: its vote is stored, and its first entry is not. Several moments
are tried. Expected: it hands the shard on within 20 s, as with any other hang. --control lets the disk hang two seconds later."""

from _links import *

c = Cluster(shards=1)
f = Fleet(c, feeders=1, per_feeder=1, homes=2, history=False)
time.sleep(2)
for d in f.devs:
    d.offline = True
shard = lambda on: c.ok("GET", "/v1/cluster", on=on)["shards"][0]
for moment in (0.3, 0.25, 0.35, 0.1, 0.3, 0.15, 0.22, 0.28):
    need(within(20, lambda: health(c, "a")["state"] == "healthy"), "a whole cluster")
    L, owner = leader(c), shard("a")["owner"]
    H = next(n for n in c.names if n not in (L, owner))
    delay = lambda ms: c.ok("POST", "/v1/simulation/faults", dict(fsync_ms=ms), on=H)
    delay(200)
    time.sleep(0.7)
    epoch = shard(L)["epoch"]
    asking = background(c.api, "POST", "/v1/cluster/moves", dict(shards=[1], to=H), L)
    if within(5, lambda: shard(L)["epoch"] > epoch, 0.005):
        time.sleep(2 if CONTROL else moment)
        delay(3.6e6)
    asking.join()
    time.sleep(0.5)
    if not within(20, lambda: shard(L).get("owner") not in (H, None)):
        say(shard(L), health(c, L)["problems"], c.api("PUT", "/v1/homes/h1/opt-out", {"from": iso(c.now()), "until": iso(c.now() + 86400)}, on=L, timeout=20))
        verdict(True, f"{H} still has the shard 20 s after its disk hung, {moment} s into its election")
    c.kill(H)
    c.start(H)
    c.ready([H])
verdict(False, "the shard moved on every time")
