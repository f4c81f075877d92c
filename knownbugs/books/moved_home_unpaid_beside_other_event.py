#!/usr/bin/env python3
"""A home that moves stays in the settlement of its event. Events 1 and 2 cut feeders f0 and f1 in the same minutes. Four homes of f0 take their plans, go offline, and are moved to f1 before the cut.
They keep their plans. Expected: they are credited about what they gave, in one event or both. With --control there is no event 2."""

from _books import *

c = Servers()
f = Town(c, feeders=2, kva=100)
start, end = event(c, 20, 1, notice=7, scope=["f0"])
away = f.cut(start, 20, f.on("f0"))[:4]
for d in away:
    d.offline = True
if not CONTROL:
    need(c.call(start, 20, 1, scope=["f1"])["decision"] != "refused", "the second call is admitted")
c.wait(4)
for d in away:
    c.move(d.home, "t2")
c.until(end + 300)
events = [c.rows(1)] + ([] if CONTROL else [c.rows(2)])
say([show(rs.get(away[0].home)) for rs in events])
paid = sum(rs[d.home]["reduction_kwh"] for rs in events for d in away if d.home in rs)
gave = sum(events[0][d.home]["baseline_kwh"] - events[0][d.home]["actual_kwh"] for d in away)
verdict(paid < gave / 2, f"they gave {gave:.2f} kWh, and are credited {paid:.2f} in all")
