#!/usr/bin/env python3
"""A release that is answered as done is in the home's record, under its operator's name. A held home is offline. admin releases it, and then ana does.
Expected: ana's release is in the home's record, if only as one that changed nothing. With --control only ana releases it."""

from _books import *

c = Servers()
f = Town(c)
ana = c.ok("POST", "/v1/operators", dict(name="ana", role="operator"))["token"]
start, end = event(c, 30)
d = f.cut(start, 10)[0]
d.offline = True
c.until(start + 60)
if not CONTROL:
    c.release(d.home, force=True, reason="first call")
    c.wait(1)
code, body = c.api("POST", f"/v1/homes/{d.home}/release", dict(request_id=rid(), force=True, reason="second call"), token=ana)
c.wait(1)
hers = [e for e in c.record(home=d.home) if e.get("action", {}).get("operator") == "ana"]
verdict(code < 300 and not hers, f"ana's release gave {code}, and the home's record has {len(hers)} entries of hers")
