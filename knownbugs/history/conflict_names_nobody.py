#!/usr/bin/env python3
"""Ben reads a home. Ana excludes it on medical grounds, and sends that once more with a new id, which changes nothing. Ben then edits with the
version that he read. Expected: a 409 that names Ana and her change. With --control she sends it once."""

from _ops import *

c = Cluster(speed=1)
small(c)
ana = operator(c, "ana")
version = c.ok("GET", "/v1/homes/h0")["version"]
for _ in range(1 if CONTROL else 2):
    c.ok("PUT", f"/v1/homes/h0/medical?request_id={rid()}", token=ana)
a = c.api("PUT", f"/v1/homes/h0/transformer?expected_version={version}", dict(transformer="t1"))
say(brief(a))
assert a[0] == 409
sys.exit("ana" not in a[1]["message"])
