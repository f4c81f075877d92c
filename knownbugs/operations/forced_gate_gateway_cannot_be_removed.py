#!/usr/bin/env python3
"""A gateway is invited while a is down. The gate is then forced over an old copy of b's disk, which loses the invitation, though the gateway still works.
Expected: `cluster remove` ends it, as it would after a restore. The control keeps b's own disk."""

from _ops import *

c = Cluster(shards=1, speed=1)
enrol_few(c)
c.go()
pw = password(c, "d0")
where, port = lose_with_forced_gate(c, lambda on: invite_gateway(c))
g = run_node(c, "gateway", where)
eventually(lambda: node_ready(c, port) or g.poll() is not None)
say(c.cli("cluster", "remove", "g", "--yes"))
eventually(lambda: g.poll() is not None, 8)
serves = g.poll() is None and accepted(c, "d0", pw, port + 3)
say("its exit status is", g.poll(), "and it signs devices in:", serves)
sys.exit(serves)
