#!/usr/bin/env python3
"""An OpenADR event has no targets, so it has its program's: f0. Events are searched by that target, and the event is shortened by a PUT that names it.
Expected: the search finds it, and the PUT is made. In the control the event names f0 itself."""

from rig import *
from _requests import *

c = Cluster(servers=1, speed=10)
f = Fleet(c, feeders=2, per_feeder=2)
c.wait(1)
pid = program(c, targets=["f0"])
start = c.soon(30)
id = create(c, event(pid, start, 120, **(dict(targets=["f0"]) if CONTROL else {})))["id"]
assert actual(c, id)["call"]["scope"] == ["f0"]
found = [e["id"] for e in c.ok("GET", ADR + "/events?targets=f0")]
code = c.api("PUT", f"{ADR}/events/{id}", event(pid, start, 60, targets=["f0"]))[0]
say(f"events that cut f0: {found}; the PUT: HTTP {code}")
sys.exit(found != [id] or code != 200)
