#!/usr/bin/env python3
"""An OpenADR client creates a one-hour event with priority 1, and updates it to two hours and priority 5. A delayed copy of the create arrives.
Expected: the copy changes nothing: the priority stays 5, and the same PUT again does not undo the control room's shortening. The control sends no copy."""

from rig import *
from _requests import *

c = Cluster(servers=1, speed=10)
f = Fleet(c, feeders=1, per_feeder=2)
c.wait(1)
pid = program(c)
start = c.soon(30)
first, update = event(pid, start, 60, priority=1), event(pid, start, 120, priority=5)
id = create(c, first)["id"]
c.ok("PUT", f"{ADR}/events/{id}", update)
if not CONTROL:
    say("the copy of the create: HTTP", c.api("POST", ADR + "/events", first)[0])
priority = c.ok("GET", f"{ADR}/events/{id}")["priority"]
c.ok("POST", f"/v1/events/{id}/changes", dict(request_id=rid(), by_min=-90))
c.ok("PUT", f"{ADR}/events/{id}", update)
got = minutes_of(actual(c, id))
say(f"priority {priority}; after the control room shortened it to 30 min and the PUT was repeated, the cut is {got} min")
sys.exit(priority != 5 or got != 30)
