#!/usr/bin/env python3
"""Routes that take no body are sent one: an unenrolment with dry_run, the end of a medical exclusion with a stale expected_version,
and the end of one opt-out with its time.
Expected: 400, since an unknown property is an error; nothing else changes. The control puts the same guards in the query."""

from urllib.parse import urlencode
from rig import *
from _requests import *

c = Cluster(servers=1, speed=1)
enrol(c, homes=20)
c.go()
changed = []


def send(path, **guard):
    return (c.api("DELETE", path + "?" + urlencode(guard)) if CONTROL else c.api("DELETE", path, guard))[0]


code = send("/v1/homes/h0", dry_run=True)
if c.ok("GET", "/v1/homes/h0").get("unenrolled"):
    changed.append(f"unenrolled by a dry run ({code})")
seen = c.ok("GET", "/v1/homes/h1")["version"]
c.ok("PUT", "/v1/homes/h1/medical")
code = send("/v1/homes/h1/medical", expected_version=seen)
if not c.ok("GET", "/v1/homes/h1").get("medical"):
    changed.append(f"a medical exclusion ended under a stale version ({code})")
for day in (2, 9):
    c.ok("PUT", "/v1/homes/h2/opt-out", {"from": iso(START + day * 86400), "until": iso(START + (day + 1) * 86400)})
code = send("/v1/homes/h2/opt-out", at=iso(START + 2 * 86400 + 60))
if not c.ok("GET", "/v1/homes/h2").get("opt_outs"):
    changed.append(f"both opt-outs ended, where one was named ({code})")
say("changed all the same:", changed)
sys.exit(bool(changed))
