#!/usr/bin/env python3
"""All servers restart during an event. Every clock is right. Two devices of twenty come back, and both report the right time.
Expected: the event can be cancelled after the 30 s that devices are given, as it can when none comes back. --control brings six back."""

from _links import *

c = Cluster(speed=0, shards=2)
f = Fleet(c, feeders=1, per_feeder=1, homes=20)
time.sleep(4)
c.call(c.soon(15), 120, 0.5)
time.sleep(2)
back = 6 if CONTROL else 2
for d in f.devs[back:]:
    d.offline = True
time.sleep(2)
for n in c.names:
    c.kill(n)
for n in c.names:
    c.start(n)
c.ready()
time.sleep(15)
answers = []
done = within(55, lambda: answers.append(c.cli("event", "cancel", "1", "--yes")) or answers[-1][0] == 0, 2)
say("unsure of the time:", [m["name"] for m in members(c, "a") if m.get("clock_doubted")], "| cancel:", answers[-1])
verdict(not done, f"the cancel was {'accepted' if done else 'refused for 70 s'} with {back} devices that have the right time")
