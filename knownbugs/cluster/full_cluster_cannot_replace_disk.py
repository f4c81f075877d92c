#!/usr/bin/env python3
"""In a cluster of 15 servers, one has its store moved aside and is started again, as the runbook says for a damaged disk.
Expected: it rejoins by itself, since it takes the place of its old self. --control has 14 servers."""

from _links import *

c = Cluster(servers=5, shards=1)
c.go()
for n in "fghijklmno"[: 9 if CONTROL else 10]:
    invite(c, n)
    c.start(n)
    c.ready([n])
need(within(30, lambda: health(c, "a")["state"] == "healthy"), "a whole cluster")
c.kill("c")
os.rename(c.dir + "/c/store", c.tmp + "/aside")
c.start("c")
back = within(25, lambda: c.api("GET", "/readyz", on="c", timeout=3)[0] == 200)
verdict(not back, "c has rejoined" if back else log(c, "c").splitlines()[-1])
