#!/usr/bin/env python3
"""After a restore, a suspended event is confirmed with expected_version set to its revision, as api.md says.
Expected: it is confirmed. The control expects no version."""

from rig import *
from _requests import *

c = Cluster(servers=1, speed=20)
f = Fleet(c, feeders=1, per_feeder=2)
c.wait(2)
id = c.call(c.soon(120), 60, 0.5)["id"]
c.ok("POST", f"/v1/events/{id}/changes", dict(request_id=rid(), by_min=10))
backup(c)
restore(c)
c.wait(2)
e = actual(c, id)
assert e.get("unconfirmed"), e
code, body = c.api("POST", f"/v1/events/{id}/changes" + ("" if CONTROL else f"?expected_version={e['revision']}"), dict(request_id=rid(), confirm=True))
say(f"its revision is {e['revision']}; confirming: HTTP {code}", body.get("message", ""))
sys.exit(code != 200)
