#!/usr/bin/env python3
"""An event stands for later in the evening. A second is called for an earlier hour, on transformers so tight that its plans go out
in waves, and is cancelled between two waves. Expected: once the cancel has taken the cut out of the plans, it stays out.
--control cancels only when the waves are over."""

from _homes import *

c = Cluster(servers=1, speed=10)
f = Homes(c, feeders=1, per_feeder=10, kva=54)
c.wait(1)
start = c.soon(14)
c.call(start + 3 * 3600, 60, 0.5)
c.wait(2)
held = lambda: sum(off(d, start, start + 3600) for d in f.devs)
sent = lambda: sum(len(d.plans) for d in f.devs)
e = c.call(start, 60, 1.5)
c.wait(0.2)
first = sent()
while sent() == first and c.now() < start - 540:
    time.sleep(0.05)  # the second round, which leaves wishes for later waves
c.wait(6 if CONTROL else 0.1)
both = held()
change(c, e["id"], cancel=True)
seen = []
for _ in range(36):
    c.wait(1 / 12)
    seen.append(held())
least = min(seen)
after = max(seen[seen.index(least) :])
left = owed(c)
say(f"home-minutes held off in the cancelled hour: {both} before the cancel, {least} just after it, and then {after}")
verdict(after > least + 0.1 * both and not left, f"{after - least} home-minutes of the cancelled cut came back; outstanding {left}")
