#!/usr/bin/env python3
"""A small event and a large one are called for the same two hours. Ten minutes in, new plans are frozen and the large one is cancelled.
Expected: the homes give about what the small event asks, or the cancel shows as outstanding. --control calls only the small event."""

from _homes import *

c = Cluster(servers=1, speed=60)
f = Homes(c, feeders=1, per_feeder=10)
c.wait(4)
start = c.soon(6)
small = c.call(start, 120, 0.1)
if not CONTROL:
    large = c.call(start, 120, 0.9)
    say("admitted", small["admitted_kw"], "and", large["admitted_kw"], "kW")
c.until(start + 600)
freeze(c)
had = sum(len(d.plans) for d in f.devs)
if not CONTROL:
    change(c, large["id"], cancel=True)
c.wait(12)
t, left = c.now(), owed(c)
f.coast(start + 7200)
kw = f.cut_kw(t, start + 7200)
verdict(
    kw > 6 * small["admitted_kw"] and not left,
    f"{sum(len(d.plans) for d in f.devs) - had} new plans; {kw:.0f} kW cut for the rest of the two hours, where the event that stands has {small['admitted_kw']} kW; outstanding {left}",
)
