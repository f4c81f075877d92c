#!/usr/bin/env python3
"""Two different alarms are acknowledged by two requests with one request id.
Expected: the second gets 409, or its alarm is acknowledged. The control uses two ids."""

from rig import *
from _requests import *

c = Cluster(speed=10)
enrol(c)
c.go()
c.ok("PUT", "/v1/settings?confirm=true", dict(time_zone="UTC", retention_days=2555))
c.kill("c")


def ids():
    code, alarms = c.api("GET", "/v1/alarms")
    return code == 200 and (found := [a["id"] for a in alarms if a["code"] in ("retention_shortened", "server_down")])[1:] and found


first, second = eventually(ids, 40)[:2]
codes = [
    c.api("POST", "/v1/alarms/acknowledge?request_id=" + id, [alarm])[0] for id, alarm in (("shift-1", first), ("shift-2" if CONTROL else "shift-1", second))
]
seen = {a["id"]: a.get("acknowledged_by") for a in c.ok("GET", "/v1/alarms")}
say("HTTP", codes, {k: seen[k] for k in (first, second)})
sys.exit(codes[1] != 409 and not seen[second])
