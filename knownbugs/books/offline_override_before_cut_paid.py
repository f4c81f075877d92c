#!/usr/bin/env python3
"""A home that was overridden before the cut gets nothing. The eight warmest homes go offline, their residents override before the cut, and they return after it.
Expected: no credit. With --control they override while online."""

from _books import *

c = Servers()
f = Town(c)
start, end = event(c, 20, notice=6)
out = sorted(f.cut(start, 20), key=lambda d: (d.calling, -d.temp))[:8]
for d in out:
    d.offline = not CONTROL
c.wait(1)
for d in out:
    f.override(d)
need(c.now() < start - 60, "the overrides come before the cut")
c.until(end + 120)
for d in out:
    d.offline = False
c.wait(5)
need(len(c.record(event=1, kind="override")) == 8, "the overrides are recorded")
rows = [r for h, r in c.rows().items() if h in {d.home for d in out}]
say(show(rows[0]))
paid = [r["reduction_kwh"] for r in rows if r["reduction_kwh"] > 0.001]
verdict(paid, f"{len(paid)} of 8 are credited, with {sum(paid):.2f} kWh; {sum(r['overrode'] for r in rows)} are marked as overridden")
