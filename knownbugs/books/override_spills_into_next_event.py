#!/usr/bin/env python3
"""A home that was overridden before a cut gets nothing for it, and only an override in the cut makes a row negative.
Eight residents override in event 1. Event 2 is called after that cut, for a time at which the first of those overrides runs out. Nobody overrides in event 2.
Expected: no row of event 2 is negative. With --control nobody overrides in event 1."""

from _books import *

c = Servers()
f = Town(c, per_feeder=3, kva=100)
start, end = event(c, 12)
out = sorted(f.cut(start, 12), key=lambda d: end_of(d.plan))[:8]
c.until(start + 480)
ends = sorted(end_of(d.plan) * 60 for d in out)
if not CONTROL:
    for d in out:
        f.override(d)
c.until(end + 60)
second = max(c.soon(6), ends[0] - 20 * 60)
if second > c.now() + 900:
    f.skip(second - 540)
    c.wait(3)
e = c.call(second, 35, 1, min_kw_per_home=0.01)
need(e["decision"] != "refused", f"the second call is admitted: {e}")
for d in out:
    d.temp, d.calling = 20.3, True
c.until(second + 38 * 60)
rows = c.rows(2)
negative = [r for r in rows.values() if r["reduction_kwh"] < 0]
say(*map(show, negative[:2]))
verdict(
    negative,
    f"event 2 has {len(negative)} negative rows, of {sum(r['reduction_kwh'] for r in negative):.2f} kWh, and {sum(r['overrode'] for r in rows.values())} marked as overridden; "
    f"its record has {len(c.record(event=2, kind='override'))} overrides",
)
