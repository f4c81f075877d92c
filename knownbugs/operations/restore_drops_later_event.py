#!/usr/bin/env python3
"""An event is called after the backup, for four hours later, and every home is armed. The backup is restored. The devices would send their plans back if asked.
Expected, as the runbook says: an event called since the backup runs its course in the homes. The control restores once the cut has begun."""

from _ops import *

c = Cluster(servers=1, shards=1, speed=30)
f = Returning(c, feeders=1, per_feeder=2, homes=15)
c.wait(3)
file = backup(c)
start = c.soon(3 if CONTROL else 240)
c.call(start, 60, 1)
c.wait(4)
cutting = lambda: sum(any(d.cap(start // 60 + m) == 0 for m in range(15, 60)) for d in f.devs)
before = cutting()
assert before > 20
text = restore(c, file)
c.wait(5)
after = cutting()
say(f"homes whose plans have the cut: {before} before the restore, {after} after; alarms", c.alarms())
sys.exit(after < before / 2)
