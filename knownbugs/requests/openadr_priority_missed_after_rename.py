#!/usr/bin/env python3
"""An OpenADR event of priority 1 is open on feeder f0. An import renames f0 to mill. An event of priority 2 is posted for the same homes
and minutes. Expected: 409. The fault: 201, and the two are added up. The control leaves the name as it is."""

from rig import *
from _requests import *

c = Cluster(servers=1, speed=10)
f = Fleet(c, feeders=2, per_feeder=2)
c.wait(1)
pid, start, name = program(c), c.soon(60), "f0" if CONTROL else "mill"
create(c, event(pid, start, 60, priority=1, targets=["f0"]))
a = c.upload("fleet", transformers=f"transformer_id,feeder\nt0,{name}\nt1,{name}")
assert a[0] == 200, a
code, _ = c.api("POST", ADR + "/events", event(pid, start, 60, priority=2, targets=[name]))
c.wait(1)
say("the other priority got", code, "; events and their expected kW:", [(e["id"], e["expected_kw"]) for e in c.ok("GET", "/v1/events")])
sys.exit(code != 409)
