#!/usr/bin/env python3
"""Server a is cut off, and an admin is removed by the other two. The removed token then tries a's routes.
Expected: only /v1/me, status, cluster, metrics and force-gate answer. In the control a is not cut off."""

from rig import *
from _requests import *

c = Cluster(speed=1)
enrol(c)
c.go()
token = add(c, "leaver", "admin")
c.ok("GET", "/v1/me", token=token)
if not CONTROL:
    c.block("a", ["b", "c"])
    c.block("b", ["a"])
    c.block("c", ["a"])
    time.sleep(8)
c.ok("DELETE", "/v1/operators/leaver", on="b")
time.sleep(1)
tries = [("POST", "/v1/tickets", None), ("GET", "/debug/commits", None), ("GET", "/v1/cluster/members/b/safe-to-stop", None)]
served = [t[1] for t in tries if c.api(*t, token=token)[0] in (200, 204)]
if (
    c.api(
        "POST",
        ADR + "/auth/token",
        f"grant_type=client_credentials&client_id=leaver&client_secret={token}&scope=write_events".encode(),
        ctype="application/x-www-form-urlencoded",
    )[0]
    == 200
):
    served.append("OpenADR /auth/token")
say("served to the removed admin:", served)
sys.exit(bool(served))
