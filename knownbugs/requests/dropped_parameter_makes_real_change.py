#!/usr/bin/env python3
"""Requests whose guard is written wrongly in the query: ?dry_run with no value, pairs joined by a semicolon, a stray percent sign, an empty ?at=.
Expected: 400, or the guard is honoured; nothing changes either way. The control writes each properly."""

from rig import *
from _requests import *

c = Cluster(servers=1, speed=1)
enrol(c, homes=20)
c.go()
changed = []
for i, query in enumerate(["dry_run", "dry_run=true;confirm=true", "dry_run=true%"]):
    code = c.upload("fleet?" + ("dry_run=true" if CONTROL else query), homes=f"home_id,transformer_id,medical\nnew{i},t0,no")[0]
    if c.api("GET", f"/v1/homes/new{i}")[0] == 200:
        changed.append(f"import?{query} ({code})")
seen = c.ok("GET", "/v1/homes/h1")["version"]
c.ok("PUT", "/v1/homes/h1/medical")
code = c.api("DELETE", f"/v1/homes/h1/medical?expected_version={seen}{'&' if CONTROL else ';'}request_id=t-1")[0]
if not c.ok("GET", "/v1/homes/h1").get("medical"):
    changed.append(f"a medical exclusion ended under a stale version ({code})")
for day in (2, 9):
    c.ok("PUT", "/v1/homes/h2/opt-out", {"from": iso(START + day * 86400), "until": iso(START + (day + 1) * 86400)})
code = c.api("DELETE", f"/v1/homes/h2/opt-out?at={iso(START + 2 * 86400 + 60)}{'&' if CONTROL else ';'}request_id=t-2")[0]
if not c.ok("GET", "/v1/homes/h2").get("opt_outs"):
    changed.append(f"both opt-outs ended, where one was named ({code})")
say("changed all the same:", changed)
sys.exit(bool(changed))
