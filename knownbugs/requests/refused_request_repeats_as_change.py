#!/usr/bin/env python3
"""In a freeze, an extension gets 409, and the operator is told that nothing changed. The freeze is lifted. A delayed copy of the same request, with the same id, arrives.
The same is done with the end of all opt-outs of a home, refused because a new opt-out overtook it.
Expected: each copy changes nothing, and has the first answer. In the control the first requests are made, and then taken back."""

from rig import *
from _requests import *

c = Cluster(servers=1, speed=10)
f = Fleet(c, feeders=1, per_feeder=2)
c.wait(1)
id = c.call(c.soon(30), 60, 0.5)["id"]
path = f"/v1/events/{id}/changes"
c.ok("PUT", "/v1/freeze", dict(frozen=not CONTROL))
extend = dict(request_id="ticket-1", by_min=60)
first = c.api("POST", path, extend)[0]
c.ok("PUT", "/v1/freeze", dict(frozen=False))
if CONTROL:
    c.ok("POST", path, dict(request_id=rid(), by_min=-60))
again = c.api("POST", path, extend)[0]
got = minutes_of(actual(c, id))
say(f"the extension: HTTP {first}, its copy {again}; the cut is {got} min")
span = {"from": iso(START + 86400), "until": iso(START + 2 * 86400)}
path = "/v1/homes/h1/opt-out"
finish = begin(c, "PUT", path + "?request_id=ticket-2", {})
time.sleep(1)
if CONTROL:
    first = finish()[0]
c.ok("PUT", path, span)
if not CONTROL:
    first = finish()[0]
again = c.api("PUT", path + "?request_id=ticket-2", {})[0]
left = c.ok("GET", "/v1/homes/h1").get("opt_outs")
say(f"ending the opt-outs: HTTP {first}, its copy {again}; the later opt-out stands: {bool(left)}")
sys.exit(got != 60 or not left)
