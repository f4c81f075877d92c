#!/usr/bin/env python3
"""A home is out of touch and holds a plan for a cancelled event, so the status counts one silent home as outstanding. Then server c is cut off and asked.
Expected: an error, or a count that is not all zero, such as shards that did not answer. With --control c is not cut off."""

from _ops import *

c = Cluster(speed=20)
f = Fleet(c, feeders=2, per_feeder=1, homes=10)
c.wait(4)
e = c.call(c.soon(100), 60, 1)["id"]
c.wait(2)
d = next(d for d in f.devs if d.plan and d.plan["caps"])
d.offline = True
c.wait(1)
c.ok("POST", f"/v1/events/{e}/changes", dict(request_id=rid(), cancel=True))
c.wait(2)
before = c.ok("GET", "/v1/status", on="c").get("outstanding")
assert before and any(before.values()), before
if not CONTROL:
    c.block("a", ["c"])
    c.block("b", ["c"])
    c.block("c", ["a", "b"])
code, st = c.api("GET", "/v1/status", on="c")
now = code == 200 and st.get("outstanding", {})
say("before:", before, "; now", code, code == 200 and (now, st["health"]["state"], "reporting", st["reporting"]))
sys.exit(code == 200 and not any(now.values()))
