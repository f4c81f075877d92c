#!/usr/bin/env python3
"""A street is protected for eight hours. Its links fail, and all servers restart on clocks that are twelve hours ahead. An operator ends the order,
and is told that it has ended. The homes then return, and the clocks are mended.
Expected: the request is refused, or the order stays ended. --control restarts on right clocks."""

from _replicas import *

c = DayOld(shards=1, speed=60)
f = Homes(c, feeders=1, per_feeder=1, homes=20, kva=44)
c.wait(3)
order = sure(c, "POST", "/v1/protections", dict(request_id=rid(), duration_min=480))["id"]
need(within(60, lambda: len(f.held()) >= 10), "homes taking turns")
for d in f.devs:
    d.offline = True
c.wait(1)
restart_all(c, 0 if CONTROL else 12)
time.sleep(5)
code, answer = c.api("POST", f"/v1/protections/{order}/end?request_id={rid()}")
say(code, answer)
need(code, "an answer")
set_clocks(c)
for d in f.devs:
    d.offline = False
need(within(60, lambda: right(c)), "the right time")
c.wait(10)
now = sure(c, "GET", f"/v1/protections/{order}")
verdict(
    code in (200, 204) and now["state"] != "ended",
    f"ending the order got {code}; on the right time it is {now['state']}, until {now.get('end')}, and {len(f.held())} homes take turns",
)
