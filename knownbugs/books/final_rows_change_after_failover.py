#!/usr/bin/env python3
"""Rows that are shown as final must never change. Two feeders share a shard. A device on f1 stays silent, so f1 stays provisional.
A resident on f0 overrides while offline, and the device returns 12 hours after the cut, which makes f0's rows final. Then the server is killed and started again.
Expected: f0's rows read the same. With --control the server is left running."""

from _books import *

c = Servers()
f = Town(c, feeders=2, per_feeder=1)
start, end = event(c, 20)
away, lost = f.cut(start, 20, f.on("f0"))[0], f.on("f1")[0]
homes = {d.home for d in f.on("f0")}
c.until(start + 120)
away.offline = lost.offline = True
c.wait(3)
f.override(away)
c.until(end + 7 * 60)
f.skip(end + 12 * 3600 - 60)
c.wait(5)
away.offline = False
limit = time.time() + 15
while not c.rows()[away.home]["final"] and time.time() < limit:
    time.sleep(0.1)
before = {h: r for h, r in c.rows().items() if h in homes and r["final"]}
c.wait(1)
if not before:
    verdict(False, "no row is called final while another feeder is open")
if not CONTROL:
    c.restart()
c.wait(5)
after = c.rows()
changed = [h for h in before if h not in after or any(abs(v - after[h][k]) > 0.0005 for k, v in before[h].items() if not isinstance(v, str))]
say("before", show(before.get(away.home)), "\nafter ", show(after.get(away.home)))
verdict(changed, f"{len(changed)} of {len(before)} final rows changed")
