#!/usr/bin/env python3
"""A gateway joins after a backup, which is restored to the same addresses. The gateway goes on serving. Later it is down while the authority is rotated.
Expected: gateway_down, and each step waits for it. With --control the backup is taken after it has joined."""

from _upkeep import *

c = Cluster(servers=1, shards=1, speed=1)
c.go()
enrol_few(c)
file: str = backup(c)
where, port = invite_gateway(c)
g = run_node(c, "gateway", where)
need(eventually(lambda: node_ready(c, port)), "the gateway is ready")
if CONTROL:
    file = backup(c)
restore(c, file)
need(eventually(lambda: accepted(c, "d0", password(c, "d0"), port + 3)), "the gateway serves the restored cluster")
time.sleep(5)
g.terminate()
g.wait()
time.sleep(6)
alarmed: bool = "gateway_down" in c.alarms()
rotate(c, "authority", "begin")
for name in ("switch", "finish"):
    time.sleep(4)
    say(name, c.cli("cluster", "rotate", "authority", name, "--yes"))
    c.profile()
time.sleep(3)
run_node(c, "gateway", where)
back: bool = bool(eventually(lambda: node_ready(c, port), 20))
verdict(not back or not alarmed, f"gateway_down was raised: {alarmed}; the gateway works when it is started again: {back}")
