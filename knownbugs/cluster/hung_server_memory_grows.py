#!/usr/bin/env python3
"""One server's disk hangs, in an idle cluster with the default 32 shards. The runbook says that it may be left to recover.
Expected: its memory stays level. --control leaves the disk well."""

from _links import *

c = Cluster(shards=32, speed=1)
c.go()
time.sleep(2)
if not CONTROL:
    c.ok("POST", "/v1/simulation/faults", dict(fsync_ms=3.6e6), on="c")
time.sleep(12)
need(within(20, lambda: freeze(c, "a")[0] in (200, 204)), "a change")
time.sleep(5)
sizes = []
for _ in range(6):
    time.sleep(15 * bool(sizes))
    sizes.append(c.mem("c", "RssAnon"))
say("MiB, every 15 s:", sizes)
growth = sizes[-1] - sizes[1]
verdict(growth > 10, f"its memory grew by {growth} MiB in a minute")
