#!/usr/bin/env python3
"""A small event and a large one are called for the same hour, and the large one is cancelled 7 minutes before the start.
Expected: four minutes later the plans hold about what the small event needs, or the cancel shows as outstanding.
--control calls only the small event."""

from _homes import *

c = Cluster(servers=1, speed=60)
f = Homes(c, feeders=1, per_feeder=10)
c.wait(4)
start = c.soon(12)
small = c.call(start, 60, 0.1)
held = lambda: sum(off(d, start, start + 3600) for d in f.devs)
c.wait(2)
alone = held()
if not CONTROL:
    large = c.call(start, 60, 0.9)
    say("admitted", small["admitted_kw"], "and", large["admitted_kw"], "kW")
c.until(start - 420)
both = held()
if not CONTROL:
    say("the cancel answers", change(c, large["id"], cancel=True).get("outstanding"))
c.wait(4)
left, after = owed(c), held()
say(f"home-minutes held off in that hour: {alone} for the small event, {both} for both, {after} four minutes after the cancel")
c.until(start + 900)
verdict(
    after > 2 * alone and after > 0.8 * both and not left,
    f"{f.cut_kw(start, start + 900):.0f} kW cut in the first quarter hour, where the event that stands has {small['admitted_kw']} kW; outstanding {left}",
)
