#!/usr/bin/env python3
"""In a three-hour cut, four homes are moved to a roomy transformer on a feeder outside the event's scope. The event is then cancelled,
a quarter of an hour after its start. Expected: they get about their normal heat from then on, or show as outstanding.
--control moves them within the scope."""

from _homes import *

c = Cluster(servers=1, speed=60)
f = Homes(c, feeders=2, per_feeder=3, kva=100)
c.wait(4)
start = c.soon(4)
e = c.call(start, 180, 1.0, scope=["f0"])
end = start + 10800
c.until(start + 600)
homes, to = sorted(f.by_t["t0"], key=lambda d: -off(d, start, end))[:4], "t1" if CONTROL else "t4"
for d in homes:
    c.ok("PUT", f"/v1/homes/{d.home}/transformer", dict(transformer=to))
with f.lock:
    f.by_t[to] += homes
    f.by_t["t0"] = [d for d in f.by_t["t0"] if d not in homes]
c.wait(6)
change(c, e["id"], cancel=True)
c.wait(15)
t, left = c.now(), owed(c)
held = [off(d, t, end) for d in homes]
rest = int(end // 60 - t // 60)
say(show(homes[0].plan))
say("their plans end", [round((end_of(d.plan) * 60 - t) / 3600, 1) for d in homes], "hours from now")
verdict(
    sum(held) > 0.8 * 4 * rest and not left,
    f"of the last {rest} minutes of the cancelled cut they are held off for {held}, where a thermostat rests for 60%; outstanding {left}",
)
