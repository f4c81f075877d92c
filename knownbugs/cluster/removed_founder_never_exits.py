#!/usr/bin/env python3
"""A cluster is founded with one server, a, and grown to four. a is stopped and removed, and its host starts it again.
Expected: it exits with status 3. --control does the same to c, which was invited."""

from _links import *

c = Cluster(servers=1, shards=2)
c.go()
for n in "bcd":
    invite(c, n)
    c.start(n)
    c.ready([n])
need(within(20, lambda: health(c, "b")["state"] == "healthy"), "a whole cluster")
X = "c" if CONTROL else "a"
c.kill(X)
need(within(30, lambda: c.api("DELETE", f"/v1/cluster/members/{X}", on="b")[0] == 204, 1), "the removal")
c.start(X)
ended = within(30, lambda: c.procs[X].poll() is not None)
if not ended:
    say(health(c, X))
verdict(c.procs[X].poll() != 3, f"it exited with {c.procs[X].poll()}" if ended else "after 30 s the removed server still runs")
