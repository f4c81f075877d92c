#!/usr/bin/env python3
"""The TCP connections that carry log entries from the control group's leader to one follower die without a sign, as when a firewall
loses their state. Heartbeats and probes, which have other connections, go on, and new connections work.
Expected: within 25 s the follower has the changes again, or else it is not called caught up. --control kills no connection."""

from _links import *

c = Linked(shards=2)
c.go()
time.sleep(13)  # for the leaders to settle
L = leader(c)
F, O = [n for n in c.names if n != L]
streams = c.log_streams(L, F, lambda: freeze(c, L, "one"))
need(streams, "finding the connections for entries")
for p in streams:
    p.dead = not CONTROL
freeze(c, L, "two", False)
need(c.ok("GET", "/v1/status", on=L)["freeze"]["frozen"] is False, "a change")
reads = lambda: c.api("GET", "/v1/settings", on=F, timeout=4)[0] == 200
if within(25, reads):
    verdict(False, f"{F} has the change")
safe = c.ok("GET", f"/v1/cluster/members/{O}/safe-to-stop", on=L)
say(f"{F} answers no read. Its /readyz:", c.api("GET", "/readyz", on=F)[0], "| health:", health(c, L), "| safe-to-stop:", safe)
if not safe["safe"]:
    verdict(False, "the follower is not counted")
c.kill(O)
stopped = not within(15, lambda: freeze(c, L, "three", timeout=5)[0] in (200, 204))
verdict(True, f'{F} is cut off from the log, and counts as healthy. After the "safe" stop of {O}, changes {"hang" if stopped else "go on"}')
