#!/usr/bin/env python3
"""The host of c is gone, and a new c is started at another address. Just after the cluster has accepted it, one other server crashes and is
started again. All three now run. Expected: the replacement finishes. --control gives the new c the old one's address."""

from _links import *

c = Cluster(shards=32)
c.go()
time.sleep(2)
stuck = False
for attempt in range(4):
    c.kill("c")
    shutil.rmtree(c.dir + "/c")
    need(within(20, lambda: freeze(c, "a")[0] in (200, 204) and not next(m for m in members(c, "a") if m["name"] == "c")["up"]), "c being down")
    invite(c, "c", port=None if CONTROL else max(c.port.values()) + 10)
    c.start("c")
    need(within(20, lambda: health(c, "a")["servers"] == 4, 0.002), "the replacement being accepted")
    c.kill("b")
    c.start("b")
    stuck = not within(25, lambda: health(c, "a")["state"] == "healthy")
    if stuck:
        break
say({n: health(c, n)["problems"][0] for n in "abc"} if stuck else "finished four times")
verdict(stuck, "all three servers run, and the cluster is " + health(c, "a")["state"])
