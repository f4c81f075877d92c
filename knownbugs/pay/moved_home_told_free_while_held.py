#!/usr/bin/env python3
"""A short event covers both feeders. Soon after, a long one begins on f0, and takes over its homes. Forty minutes into that, six of them are moved to f1, which is still recovering from the first.
Expected: a home that has been told that it is free of every event is not held off afterwards. With --control no home is moved."""

from _pay import *

c = Servers(speed=120, shards=2)
f = Town(c, feeders=2, per_feeder=1, kva=55)
r = Receiver(c)
start, end = event(c, 15, 1)
c.until(end + 600)
start, end = event(c, 90, 0.8, scope=["f0"])
c.until(start + 2400)
movers = f.by_t["t0"][:6]
if not CONTROL:
    for d in movers:
        rewire(f, d.home, "t1")
c.wait(100)
held = {}
for d in movers:
    last = [told[-1] for e in (1, 2) if (told := r.of(d.home, e))]
    if all(p["type"] == "event.free" for p in last):
        held[d.home] = d.held_off(max(p["at"] for p in last) + 300, c.now())
verdict(any(minutes > 10 for minutes in held.values()), f"minutes for which homes were held off after they were told that they are free of both events: {held}")
