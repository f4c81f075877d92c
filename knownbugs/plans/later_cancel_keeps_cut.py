#!/usr/bin/env python3
"""One event is 15 minutes ahead and another seven hours after it. The later one is cancelled, with servers and links up and no freeze.
Expected: its cut leaves the plans within seconds, or its homes count as outstanding (C2, C4). Four minutes later all links fail,
and the houses run on the plans that they hold. --control calls only the later event, and cancels it."""

from _homes import *

c = Cluster(servers=1, speed=60)
f = Homes(c, feeders=1, per_feeder=5)
c.wait(4)
first = c.soon(15)
second = first + 7 * 3600
end = second + 5400
if not CONTROL:
    need(c.call(first, 30, 0.8)["decision"] != "refused", "the first call is refused")
later = c.call(second, 90, 1)
need(later["decision"] != "refused", "the later call is refused")
held = lambda: sum(off(d, second, end) for d in f.devs)
c.wait(4)
before = held()
need(before > 2000, "the later cut is not in the plans")
say("the cancel answers", change(c, later["id"], cancel=True).get("outstanding"))
c.wait(4)
left, after = owed(c), held()
say("for example", show(max(f.devs, key=lambda d: off(d, second, end)).plan))
f.coast(end + 60)
verdict(
    after > before / 2 and not left,
    f"home-minutes held off in the cancelled cut: {before} before the cancel, {after} four minutes after it; outstanding {left}; "
    f"with the links lost then, {f.cut_kw(second, end):.0f} kW are cut, where {later['admitted_kw']:.0f} were cancelled",
)
