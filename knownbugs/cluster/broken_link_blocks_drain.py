#!/usr/bin/env python3
"""The link between a and b is down, and c carries their messages. Shards are moved to each of the two through itself, and a server is drained
and resumed through each. Expected: all succeed, as other changes do. --control leaves the link whole."""

from _links import *

c = Cluster(shards=4)
c.go()
time.sleep(2)
refused = []
for x, y in ("ab", "ac"):  # one of the two links then ends at the leader of the list of servers
    c.ok("POST", "/v1/cluster/moves", dict(shards=[1], to=x))
    if not CONTROL:
        c.block(x, [y])
        c.block(y, [x])
    time.sleep(3)
    need(freeze(c, y)[0] in (200, 204), "an ordinary change")
    for on, request in [
        (y, ("POST", "/v1/cluster/moves", dict(shards=[1], to=y))),
        (x, ("DELETE", "/v1/cluster/members/c/drain")),
        (y, ("DELETE", "/v1/cluster/members/c/drain")),
    ]:
        code, body = c.api(*request, on=on)
        say(f"link {x}-{y}, through {on}:", *request[:2], code, body)
        if code not in (200, 204):
            refused.append(request[1])
    c.block(x, [])
    c.block(y, [])
    time.sleep(3)
verdict(refused, f"{len(refused)} of 6 requests were refused")
