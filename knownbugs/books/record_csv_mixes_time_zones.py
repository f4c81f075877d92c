#!/usr/bin/env python3
"""api.md: in CSV, times are UTC. The cluster's zone is set to New York, a home is opted out, and the record is exported as CSV.
Expected: no time in the file is in EST. With --control the zone stays UTC."""

from _books import *

c = office()
if not CONTROL:
    c.ok("PUT", "/v1/settings", dict(c.get("/v1/settings"), time_zone="America/New_York"))
c.ok("PUT", "/v1/homes/h1/opt-out", {"from": iso(START + 7200), "until": iso(START + 14400)})
lines = [l for q in ("", "&home=h1") for l in c.get("/v1/record?format=csv" + q).decode().splitlines() if "opt_out" in l]
need(lines, "the opt-out is in the record")
say("\n".join(lines))
local = [l for l in lines if "EST" in l or "-05:00" in l]
verdict(local, f"{len(local)} of {len(lines)} rows have local times beside UTC ones")
