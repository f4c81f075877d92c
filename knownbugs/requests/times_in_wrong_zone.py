#!/usr/bin/env python3
"""The cluster's zone is America/New_York. 'cluster show' should give its times in that zone, and the record's CSV should be in UTC.
Expected: no UTC in the first, and no EST in the second. In the control the zone is UTC."""

from rig import *
from _requests import *

c = Cluster(servers=1, speed=1)
enrol(c)
c.go()
c.ok("PUT", "/v1/settings", dict(time_zone="UTC" if CONTROL else "America/New_York"))
backup(c)
c.ok("PUT", "/v1/homes/h1/opt-out", {"from": iso(START + 86400), "until": iso(START + 2 * 86400)})
last = next(l for l in c.cli("cluster", "show")[1].splitlines() if "Last backup" in l)
row = c.cli("record")[1].splitlines()[-1]
say(last)
say(row)
sys.exit(("UTC" if CONTROL else "EST") not in last or "EST" in row)
