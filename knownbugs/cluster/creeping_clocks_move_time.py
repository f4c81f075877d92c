#!/usr/bin/env python3
"""In an event, the wall clocks of two running servers of three gain 1.5 s every 2.2 s, as from one faulty time source. The third is right.
Expected: the cluster's time stays on its timers, and the two clocks are named. --control makes the same error in one jump."""

from _links import *

c = Cluster(speed=1, shards=2)
f = Fleet(c, feeders=1, per_feeder=1, homes=20)
time.sleep(12)
c.call(c.soon(15), 120, 0.5)
STEPS = 24
for step in [1.5 * STEPS] if CONTROL else [1.5] * STEPS:
    for n in "ab":
        c.ok("POST", "/v1/simulation/faults", dict(clock_step_s=step), on=n)
    time.sleep(2.2)
time.sleep(40 if CONTROL else 5)
off = {n: round(uniso(c.ok("GET", "/v1/status", on=n)["now"]) - c.now(), 1) for n in c.names}
say("error of the cluster's time:", off, "| unproven:", metric(c, "a", "rebound_clock_unproven_seconds"), "|", health(c, "a").get("problems"))
verdict(max(map(abs, off.values())) > 10, f"clocks {1.5 * STEPS:.0f} s ahead moved the cluster's time by {max(off.values())} s")
