#!/usr/bin/env python3
"""A deep cut is called with 100 minutes' notice, so homes are preheated. It is cancelled 25 minutes before its start.
Expected: no transformer passes its limit of 58.8 kW by over 5% for a quarter of an hour.
--control leaves the event standing."""

from _homes import *

c = Cluster(servers=1, speed=120)
f = Homes(c, feeders=1, per_feeder=6)
c.wait(8)
start = c.soon(100)
e = c.call(start, 180, 1.5)
c.until(start - 1500)
t = c.now()
need(sum(bool(d.plan and d.plan["boost"]) for d in f.devs) > 20, "no preheating")
if not CONTROL:
    change(c, e["id"], cancel=True)
c.wait(30)
f.coast(t + 5400)
peaks = {x: f.peak(x, t, t + 5400) for x in f.by_t}
say(peaks)
say("with no event", {x: f.peak(x, t, t + 5400, twin=True)[0] for x in f.by_t})
bad = [x for x in f.by_t if peaks[x][0] > 1.05 * 58.8]
verdict(bad, f"{len(bad)} of 6 transformers overloaded; the highest quarter hour is {max(peaks.values())[0]} kW on a limit of 58.8")
