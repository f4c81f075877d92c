#!/usr/bin/env python3
"""One of two feeders is out of touch while two events are called for the whole fleet: a short one, and one for 90 minutes after it.
The feeder returns before either begins. Expected: its homes are armed for both within a minute (L11), since the second is short of
its ask. --control calls only the second."""

from _homes import *

c = Cluster(servers=1, speed=120)
f = Homes(c, feeders=2, per_feeder=3, kva=75)
c.wait(8)
away = f.on("f1")
for d in away:
    d.offline = True
c.wait(14)
first = c.soon(30)
second = first + 6000
end = second + 1800
if not CONTROL:
    need(c.call(first, 10, 0.3)["decision"] != "refused", "the first call is refused")
e = c.call(second, 30, 1)
need(e["decision"] == "scaled_down", str(e))
say(f"the second event is admitted {e['admitted_kw']:.0f} of {e['asked_kw']:.0f} kW")
c.wait(2)
for d in away:
    d.offline = False
armed = lambda: sum(off(d, second, end) > 0 and e["id"] in d.plan["events"] for d in away)
c.wait(10)
need(all(d.sock for d in away), "the feeder did not return")
say(f"ten minutes after their return, {armed()} of {len(away)} homes are armed for it; {sum(bool(d.plan) for d in away)} have a plan")
c.until(second + 900)
planned = c.ok("GET", f"/v1/events/{e['id']}")["homes"]
n = armed()
c.until(end + 60)
verdict(
    n < len(away) / 4,
    f"in mid-cut {n} of {len(away)} are armed, and they give {f.cut_kw(second, end, away):.0f} kW; the event has {planned['armed']} homes armed and {planned['silent']} silent",
)
