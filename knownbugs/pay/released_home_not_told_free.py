#!/usr/bin/env python3
"""Three homes are released five minutes into a cut of two hours, and acknowledge plans with no caps. Ten minutes later the event is extended.
Expected: each gets event.free within two minutes (this allows ten), and is not told that its cut has grown. With --control they are excluded on medical grounds instead."""

from _pay import *

c = Servers()
f = Town(c)
r = Receiver(c)
start, end = event(c, 120, 0.8)
c.until(start + 300)
freed = [d for d in f.devs if d.plan][:3]
for d in freed:
    c.ok("PUT", f"/v1/homes/{d.home}/medical") if CONTROL else c.release(d.home)
need(r.wait(lambda: all(end_of(d.plan) * 60 <= c.now() for d in freed), 100), "the homes are free")
since = c.now()
c.wait(10)
c.ok("POST", "/v1/events/1/changes", dict(request_id=rid(), by_min=30))
c.wait(5)
told = {d.home: [p["type"] for p in r.of(d.home)] for d in freed}
untold = [h for h in told if told[h][-1] != "event.free"]
verdict(untold, f"{(c.now() - since) / 60:.0f} minutes after they were free, {len(untold)} of 3 homes have no event.free: {told}")
