#!/usr/bin/env python3
"""A device of an unenrolled home is reset, and the home is enrolled again. Expected: either the reset succeeds and gives the password in force,
or it is refused and changes nothing. With --control the home is not unenrolled."""

from _ops import *

c = Cluster(speed=1)
small(c)
password = lambda: c.ok("POST", "/v1/credentials", dict(devices=["h0-heat"]))[0]["password"]
old = password()
if not CONTROL:
    c.ok("DELETE", "/v1/homes/h0")
a = c.api("POST", f"/v1/devices/h0-heat/reset?request_id={rid()}")
c.ok("POST", "/v1/homes/h0/enrol")
new = password()
say("reset:", brief(a) if a[0] != 200 else 200, "; password changed:", new != old, "; record:", [x["verb"] for x in actions(c) if x["verb"] != "admin"])
sys.exit(new != (a[1]["password"] if a[0] == 200 else old))
