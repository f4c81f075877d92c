#!/usr/bin/env python3
"""A device is reset under a request id, and its password is then revoked. The reset is repeated with the same id.
Expected: the first answer or a refusal; not the next password, which nobody is recorded as having taken. The control revokes nothing."""

from rig import *
from _requests import *

c = Cluster(servers=1, speed=1)
enrol(c)
c.go()
path = "/v1/devices/h0-heat/reset?request_id=ticket-1"
first = c.ok("POST", path)["password"]
if not CONTROL:
    c.ok("POST", "/v1/devices/h0-heat/revoke")
rows = len(c.ok("GET", "/v1/record"))
code, again = c.api("POST", path)
added = len(c.ok("GET", "/v1/record")) - rows
present = c.ok("POST", "/v1/credentials", dict(devices=["h0-heat"]))[0]["password"]
other = code == 200 and again["password"] != first
say(f"the repeat: HTTP {code}, another password: {other}, the one in force: {again.get('password') == present}, rows added to the record: {added}")
sys.exit(other)
