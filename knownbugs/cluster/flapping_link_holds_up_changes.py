#!/usr/bin/env python3
"""The link between the control group's leader and a follower breaks five times for 5 s, with 2 s between. Each time, a change is sent
through that follower. Expected: a third server carries it after half a second, so each takes under 1.8 s. --control breaks the link once."""

from _links import *

c = Cluster(shards=2)
c.go()
time.sleep(13)
took = []
for _ in range(1 if CONTROL else 5):
    if not took:
        L = leader(c)
        F = next(n for n in c.names if n != L)
    c.block(L, [F])
    c.block(F, [L])
    began = time.time()
    code = c.api("POST", "/v1/operators", dict(name="v" + rid()[:12], role="viewer"), on=F, timeout=20)[0]
    took.append((code, round(time.time() - began, 1)))
    time.sleep(max(0, began + 5 - time.time()))
    c.block(L, [])
    c.block(F, [])
    time.sleep(2)
verdict(sum(code != 200 or t > 1.8 for code, t in took) > 1, f"answers and seconds: {took}")
