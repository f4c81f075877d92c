#!/usr/bin/env python3
"""b and c are drained, so a leads every group. Then a's disk hangs. Drained servers still vote, and lead when no other can.
Expected: a hands its groups on, and changes go on through b, as they do when a is killed (--control)."""

from _links import *

c = Cluster(shards=2)
c.go()
time.sleep(1)
for n in "bc":
    c.ok("PUT", f"/v1/cluster/members/{n}/drain")
need(leader(c) == "a", "a leading")
c.kill("a") if CONTROL else c.ok("POST", "/v1/simulation/faults", dict(fsync_ms=3.6e6), on="a")
works = within(45, lambda: freeze(c, "b", timeout=5)[0] in (200, 204))
say([(m["name"], m["shards"], m.get("control"), m.get("disk_hung")) for m in members(c, "b")], health(c, "b"))
verdict(not works, "changes go on" if works else "no change was answered in 45 s")
