#!/usr/bin/env python3
"""All three servers of the last release stop, and only two come back with the new binary. Expected, as the runbook says:
`cluster show` names the missing server, and `force-gate --accept-loss` opens the gate. The control does the same with no upgrade."""

from _ops import *

c = Cluster(shards=2, speed=1) if CONTROL else founded_by("1bad0f5", shards=2, speed=1)
enrol_few(c)
c.go()
time.sleep(3)
upgrade(c)
c.start("a")
c.start("b")
time.sleep(5)
say("cluster show:", c.api("GET", "/v1/cluster")[0])
for _ in range(3):
    code, body = c.api("POST", "/v1/cluster/force-gate", {"accept_loss": True})
    say("force-gate:", code, body)
    if code == 200:
        break
    time.sleep(3)
say("operator recover:", tool(c, "operator", "recover", "admin", "--dir", c.dir + "/a", "--out", c.tmp + "/recovered.json") if code != 200 else "not needed")
ready = eventually(lambda: c.api("GET", "/readyz")[0] == 200, 10)
say("a is ready:", ready)
sys.exit(not ready)
