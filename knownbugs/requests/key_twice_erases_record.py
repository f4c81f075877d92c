#!/usr/bin/env python3
"""The retention is 2,555 days. A PUT of the settings gives retention_days twice: a huge number, and then null. The check sees
only null, and the server takes the number, which overflows. No confirm=true is sent.
Expected: 400, and the record whole. The control sends 3,650 days, once."""

from rig import *
from _requests import *

c = Cluster(servers=1, speed=3000)
enrol(c)
c.go()
c.ok("PUT", "/v1/settings?confirm=true", dict(time_zone="UTC", retention_days=2555))
c.ok("PUT", "/v1/homes/h1/medical")
c.wait(25 * 60)
assert eventually(lambda: "retention_shortened" not in c.alarms(), 40), "the retention of 2,555 days is not in force yet"
before = c.ok("GET", "/v1/record")
body = b'{"time_zone":"UTC","retention_days":3650}' if CONTROL else b'{"time_zone":"UTC","retention_days":213503982334,"retention_days":null}'
say("PUT gave", c.api("PUT", "/v1/settings", body), "; settings", c.ok("GET", "/v1/settings"), "; alarms", c.alarms())


def lost():
    now = c.ok("GET", "/v1/record") or []
    return [r for r in before if r not in now]


gone = eventually(lost, 35)
say(f"operators' actions erased: {len(gone)} of {len(before)}")
sys.exit(bool(gone))
