#!/usr/bin/env python3
"""Under the last release an event is armed on one feeder, and three of its homes are moved to a feeder in another shard. The cluster is
upgraded, and the event is cancelled before its start. Expected: the moved homes are not cut, or count as outstanding.
The control runs this release all along, with the same restart."""

from _ops import *

k = dict(servers=1, shards=2, speed=40)
c = Cluster(**k) if CONTROL else founded_by("1bad0f5", **k)
f = Returning(c, feeders=2, per_feeder=2, homes=15, kva=90)
c.wait(4)
start = c.soon(19)
c.call(start, 120, 1, scope=["f0"])
c.wait(4)
cut = lambda d: sum(d.cap(m) == 0 for m in range(start // 60, start // 60 + 120))
moved = sorted(f.on("f0"), key=cut)[-3:]
assert min(map(cut, moved)) > 60
for d in moved:
    c.ok("PUT", f"/v1/homes/{d.home}/transformer", dict(transformer="t2"))
c.wait(2)
upgrade(c)
start_all(c)
c.wait(2)
code, answer = change(c, 1, cancel=True)
assert code == 200 and answer["event"]["cancelled"] and c.now() < start - 240, answer
c.until(start + 30 * 60)
outstanding = c.ok("GET", "/v1/outstanding")
held = lambda ds: sorted(d.held_off(start, start + 30 * 60) for d in ds)
say(
    "minutes held off in the first 30 of the cancelled cut: moved homes",
    held(moved),
    "; the worst others",
    held([d for d in f.on("f0") if d not in moved])[-3:],
)
say("minutes of the cut in the moved homes' plans:", [cut(d) for d in moved], "; outstanding", outstanding, "; alarms", c.alarms())
sys.exit(held(moved)[-1] > 20 and not any(outstanding.values()))
