#!/usr/bin/env python3
"""A cut is cancelled in its preheating, with no fault. Expected: a home in touch that is outstanding for five minutes raises not_in_force.
With --control the cancel comes before any preheating."""

from _prot import *

c = Cluster(servers=1, shards=1, speed=100)
f = Grid(c, [("f0", 50, 20)] * 3)
f.wait(12)
start = c.soon(14 if CONTROL else 50)
need(c.call(start, 120, 1)["decision"] != "refused", "the call is refused")
f.wait(3 if CONTROL else 30)
insist(c, "POST", "/v1/events/1/changes", dict(request_id=rid(), cancel=True))
seen = []
for _ in range(45):
    f.wait(1)
    seen.append((c.ok("GET", "/v1/outstanding")["reachable"], "not_in_force" in c.alarms()))
least, alarmed = min(n for n, _ in seen), sum(a for _, a in seen)
verdict(
    least > 0 and not alarmed,
    f"in 45 polls a minute or more apart, at least {least} homes in touch were outstanding (most {max(seen)[0]}), and {alarmed} polls had not_in_force",
)
