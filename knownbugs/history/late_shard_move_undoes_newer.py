#!/usr/bin/env python3
"""A move of every shard to server b reaches a server, but its last byte is slow. Meanwhile every shard is moved to c, which is confirmed.
Then the first request ends. Expected: it gets 409 or 503, and c keeps the shards. With --control the first ends before the second is sent."""

from _ops import *

c = Cluster(speed=1)
small(c)
move = lambda to: ("POST", f"/v1/cluster/moves?request_id={rid()}", dict(shards=[1, 2, 3, 4], to=to))
owners = lambda: [s.get("owner") for s in c.ok("GET", "/v1/cluster")["shards"]]
slow = Slow(c, *move("b"))
if CONTROL:
    late = slow.finish()
c.ok(*move("c"))
before = owners()
if not CONTROL:
    late = slow.finish()
after = owners()
say("after the later move:", before, "; the older request got", late[0], "; now:", after)
sys.exit(late[0] < 300 and after.count("b") == 4)
