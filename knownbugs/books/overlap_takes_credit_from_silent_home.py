#!/usr/bin/env python3
"""What a home gives while two events overlap is shared between its rows in both. Four homes take their plans for event 1 and go offline. Event 2 is then called for the same minutes.
They keep their plans, and return after the cut. Expected: their credits add up to about their baseline less actual. With --control there is no event 2."""

from _books import *

c = Servers()
f = Town(c, kva=100)
start, end = event(c, 25, 0.5, notice=8)
away = f.cut(start, 25)[:4]
for d in away:
    d.offline = True
c.wait(4)
if not CONTROL:
    need(c.call(start, 25, 0.7, min_kw_per_home=0.01)["decision"] != "refused", "the second call is admitted")
c.until(end + 60)
for d in away:
    d.offline = False
c.wait(5)
events = [c.rows(1)] + ([] if CONTROL else [c.rows(2)])
share = lambda ds: (
    sum(rs[d.home]["reduction_kwh"] for rs in events for d in ds if d.home in rs)
    / sum(events[0][d.home]["baseline_kwh"] - events[0][d.home]["actual_kwh"] for d in ds)
)
others = [d for d in f.devs if d not in away and d.held_off(start, end) == 25]
verdict(share(away) < 0.9 * share(others), f"the offline homes are credited {share(away):.0%} of what they gave, and their neighbours {share(others):.0%}")
