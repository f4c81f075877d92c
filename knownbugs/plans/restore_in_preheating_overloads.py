#!/usr/bin/env python3
"""A deep cut is called with 100 minutes' notice, so homes are preheated. Half an hour before its start the cluster is backed up and
restored, which suspends the event. Expected: no transformer passes its limit of 58.8 kW for a quarter of an hour.
It shows in about half of the runs. --control only restarts the server."""

from _homes import *

c = Cluster(servers=1, speed=120)
f = Homes(c, feeders=1, per_feeder=6)
c.wait(8)
start = c.soon(100)
c.call(start, 180, 1.5)
c.until(start - 2100)
t = c.now()
need(sum(bool(d.plan and d.plan["boost"]) for d in f.devs) > 20, "no preheating")
backup(c)
if CONTROL:
    c.kill("a")
    c.start("a")
    c.ready()
else:
    restore(c)
need(c.now() < start - 300, "the restore took too long")
c.wait(30)
f.coast(t + 5400)
peaks = {x: f.peak(x, t, t + 5400) for x in f.by_t}
say(peaks)
bad = [x for x in f.by_t if peaks[x][0] > 58.8]
verdict(bad, f"{len(bad)} of 6 transformers overloaded; the highest quarter hour is {max(peaks.values())[0]} kW on a limit of 58.8")
