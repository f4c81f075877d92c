#!/usr/bin/env python3
"""A backup is restored on a machine whose clock is an hour ahead, and a gateway is invited again. The same backup is then restored on a right clock,
and the gateway is removed. Expected: it is refused, and exits with status 3. The control's first clock is right."""

from _ops import *

c = Cluster(servers=1, shards=1, speed=1)
enrol_few(c)
c.go()
where, port = invite_gateway(c)
file = backup(c)
pw = password(c, "d0")
if not restore_on_wrong_clock(c, file, 0 if CONTROL else 3600):
    sys.exit(0)
invite_gateway(c)
time.sleep(1.1)
restore(c, file)
g = run_node(c, "gateway", where)
eventually(lambda: node_ready(c, port))
say(must(c.cli("cluster", "remove", "g", "--yes")))
eventually(lambda: g.poll() is not None, 10)
serves = g.poll() is None and accepted(c, "d0", pw, port + 3)
say("10 s later its exit status is", g.poll(), "and it signs devices in:", serves)
sys.exit(serves)
