#!/usr/bin/env python3
"""All servers restart in a cut, on unsynchronised clocks that are three days ahead. A home is released, and then the time is given.
Its story should date the release on that Monday. With --control the clocks are right, though still unsynchronised."""

import sys

import wallclock
from rig import Cluster, Fleet, iso, say

c = Cluster(speed=60)
f = Fleet(c, feeders=1, per_feeder=2, homes=20)


def run(*words: str) -> str:
    code, said = c.cli(*words)
    assert code == 0, said
    return said


for n in c.names:
    c.ok("POST", "/v1/simulation/faults", {"clock_synchronised": True}, on=n)
c.wait(4)
start = c.soon(4)
c.call(start, 120, 1)
c.until(start + 120)
for n in c.names:
    c.kill(n)
for n in c.names:
    wallclock.start(c, n, 0 if "--control" in sys.argv else 3 * 86400 // c.speed)
c.wait(5)
home = next(d.home for d in f.devs if d.plan)
run("home", "release", home)
run("cluster", "set-time", "--to", iso(c.now() + 5), "--yes")
c.wait(4)
line = next(x for x in run("home", "story", home).splitlines() if "released the home" in x)
say(line)
sys.exit(not line.startswith("Mon 18 Jan"))
