#!/usr/bin/env python3
"""An OpenADR event of five minutes is extended to an hour by the control room. Ten minutes into the cut, its client posts the same body again.
Expected: that event, since it is open. The control posts it again at once."""

from rig import *
from _requests import *

c = Cluster(servers=1, speed=40)
f = Fleet(c, feeders=1, per_feeder=2)
c.wait(2)
start = c.soon(5)
body = event(program(c), start, 5)
id = create(c, body)["id"]
c.ok("POST", f"/v1/events/{id}/changes", dict(request_id=rid(), by_min=55))
if not CONTROL:
    c.until(start + 600)
code, e = c.api("POST", ADR + "/events", body)
say(f"event {id} is {actual(c, id)['phase']}; the same body: HTTP {code}", e.get("detail", ""))
sys.exit(e.get("id") != id)
