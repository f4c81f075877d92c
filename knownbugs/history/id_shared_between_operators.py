#!/usr/bin/env python3
"""Ana and Ben both name their requests after one ticket. Ana freezes with it and later unfreezes. Ben then freezes with it. Likewise each gives
Cy a token. Expected: Ben gets 409, or what he asked for is done. With --control Ben uses ids of his own."""

from _ops import *

c = Cluster(speed=1)
small(c)
ana, ben = operator(c, "ana", "admin"), operator(c, "ben", "admin")
own = "-ben" * CONTROL
c.ok("PUT", "/v1/freeze?request_id=ticket-4471", dict(frozen=True), token=ana)
c.ok("PUT", "/v1/freeze", dict(frozen=False), token=ana)
code = c.api("PUT", "/v1/freeze?request_id=ticket-4471" + own, dict(frozen=True), token=ben)[0]
frozen = c.ok("GET", "/v1/status")["freeze"]["frozen"]
c.ok("POST", "/v1/operators?request_id=ticket-4472", dict(name="cy", role="operator"), token=ana)
a = c.api("POST", "/v1/operators?request_id=ticket-4472" + own, dict(name="cy", role="operator"), token=ben)
works = a[0] == 200 and c.api("GET", "/v1/me", token=a[1]["token"])[0]
say(f"Ben's freeze got {code}, and frozen is {frozen}; his request for a token got {a[0]}, and that token gets {works}")
sys.exit(code < 300 and not frozen or a[0] == 200 and works != 200)
