#!/usr/bin/env python3
"""'event call' shows what the call would give, and asks. While it asks, another operator cancels the event that had taken most of the room.
Expected: the call is refused, asks again, or gives about what was shown. The control leaves the other event alone."""

import re
from rig import *
from _requests import *

c = Cluster(servers=1, speed=10)
f = Fleet(c)
c.wait(2)
start = c.soon(40)
other = c.call(start, 120, 1.5)
c.wait(1)


def meanwhile():
    if not CONTROL:
        c.ok("POST", f"/v1/events/{other['id']}/changes", dict(request_id=rid(), cancel=True))
    c.wait(1)


code, shown, rest = prompted(c, ["event", "call", "--start", iso(start), "--for", "2h", "--mw", "1"], meanwhile)
say(shown)
seen = float(re.search(r"120 min\s+([\d.]+) kW", shown)[1])
called = sum(e["admitted_kw"] for e in c.ok("GET", "/v1/events") if e["id"] != other["id"])
say(f"exit {code}; shown {seen:.1f} kW, called {called:.1f} kW")
sys.exit(called > 1.25 * seen + 15)
