#!/usr/bin/env python3
"""An event counts no later event's homes. Event 1 is small, and takes a few homes. After its cut, event 2 takes the rest, and one of those overrides.
Expected: event 1's counts stay as they were. With --control event 2 is on another feeder."""

from _books import *

c = Servers()
f = Town(c, feeders=2, kva=100)
start, end = event(c, 10, 0.15, scope=["f0"])
c.until(end + 120)
keys = "planned", "armed", "overriding"
before = {k: c.counts()[k] for k in keys}
spared = [d for d in f.devs if not d.plans]
need(before["planned"] < 35, "event 1 spares some homes")
second = c.soon(5)
c.call(second, 20, 1.3, scope=["f1" if CONTROL else "f0"])
c.until(second + 120)
d = f.cut(second, 5, spared)[0]
f.override(d)
c.wait(3)
after = {k: c.counts()[k] for k in keys}
say(
    "story of",
    d.home,
    "in event 1:",
    c.get(f"/v1/homes/{d.home}/story?event=1").get("absent", "it took part"),
    "; overrides in its record:",
    len(c.record(event=1, kind="override")),
)
verdict(after != before, f"event 1 had {before}, and now has {after}")
