#!/usr/bin/env python3
"""Only one of three servers comes back after a power cut, so it is gated and no device can sign in. Expected: a gateway's /readyz is 503, since it cannot serve.
The control starts all three."""

from _ops import *

c = Cluster(shards=1, speed=1)
enrol_few(c)
c.go()
pw = password(c, "d0")
where, port = invite_gateway(c)
run_node(c, "gateway", where)
assert eventually(lambda: node_ready(c, port))
kill_all(c)
start_all(c) if CONTROL else c.start("a")
time.sleep(5)
try:
    serves = any(accepted(c, "d0", pw, port + 3) for _ in range(5))
except OSError:
    serves = False
ready = node_ready(c, port)
say("a's /readyz:", c.api("GET", "/readyz")[0], "; the gateway's is 200:", ready, "; it signs a device in:", serves)
sys.exit(ready and not serves)
