#!/usr/bin/env python3
"""Of five servers, d has a hung disk and e has been stopped. a, b and c are a working majority, and e is removed.
Expected: the removal finishes, as it does when d is down (--control), since a hung server counts as down."""

from _links import *

c = Cluster(servers=5, shards=4)
c.go()
time.sleep(2)
if CONTROL:
    c.kill("d")
    time.sleep(3)
else:
    c.ok("POST", "/v1/simulation/faults", dict(fsync_ms=3.6e6), on="d")
    need(within(40, lambda: any(m.get("disk_hung") for m in members(c, "a"))), "a hung disk")
c.kill("e")
time.sleep(3)
need(within(20, lambda: freeze(c, "a")[0] in (200, 204)), "a working majority")
answer = c.api("DELETE", "/v1/cluster/members/e", on="a", timeout=45)
say(answer, health(c, "a"))
stays = "e" in [m["name"] for m in members(c, "a")]
verdict(stays, "after 45 s the request has no answer, and e is still leaving" if stays else "e has left")
