#!/usr/bin/env python3
"""What happened in an event stays as it was. A resident overrides. The next day, when the settlement is final, that home and four more are unenrolled.
Expected: the event counts as many planned, armed and overriding homes as before. With --control the homes are opted out instead."""

from _books import *

c = Servers()
f = Town(c)
start, end = event(c, 10)
five = f.cut(start, 10)[:5]
c.until(start + 120)
f.override(five[0])
c.until(end + 7 * 60)
f.skip(end + 15 * 3600)
c.final()
c.wait(23)
keys = "planned", "armed", "overriding"
before = {k: c.counts()[k] for k in keys}
for d in five:
    if CONTROL:
        c.ok("PUT", f"/v1/homes/{d.home}/opt-out", {"from": iso(c.now()), "until": iso(c.now() + 86400)})
    else:
        c.ok("DELETE", "/v1/homes/" + d.home)
c.wait(3)
after = {k: c.counts()[k] for k in keys}
verdict(after != before, f"the event had {before}, and now has {after}; its settlement has {len(c.rows())} rows")
