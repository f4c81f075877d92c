#!/usr/bin/env python3
"""Twenty homes take turns on a tight transformer, under a protection order and with no event. An administrator mistypes
`cluster set-time --to` by twelve hours, and does not force it.
Expected: it is refused, since plans are in force, and no device is told the wrong time.
--control also books an event for tomorrow, on another feeder."""

from _replicas import *

c = Cluster(shards=1, speed=30)
f = Homes(c, feeders=2, per_feeder=1, homes=20, kva=44)
f.asking = True
c.wait(3)
if CONTROL:
    book_tomorrow(c, "t1")
sure(c, "POST", "/v1/protections", dict(request_id=rid(), scope=["f0"]))
need(within(100, lambda: len(f.held()) >= 10), "homes taking turns")
c.wait(1)
held = f.held()
code, answer = c.api("PUT", "/v1/cluster/time", dict(now=iso(c.now() + 12 * 3600)))
say(code, answer)
need(code not in (0, 503), "an answer")
time.sleep(20)
# A device moves its clock once two answers agree.
misled = [d for d in held if sum(abs(x) > 3600 for x in d.told) >= 2]
verdict(
    code in (200, 204) or misled,
    f"with {len(held)} homes taking turns, a step of 12 hours without force got {code}; {len(misled)} of them were told that time twice or more",
)
