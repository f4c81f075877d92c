#!/usr/bin/env python3
"""Twenty meters report every minute, without a gap. Their owner is killed, up to three times.
Expected: no alarm about a meter is listed or posted. The control kills nobody."""

from rig import *
from _requests import *

c = Cluster(speed=20)
f = Fleet(c, feeders=1, per_feeder=20, homes=2)
w = Receiver()
c.wait(3)
hook(c, w)
false = set()
for until in (11, 19, 27):
    c.until(START + 60 * until)
    owner = c.layout()[1]["f0"]
    f.meter_on = other = next(n for n in c.names if n != owner)
    c.until(c.soon(1) + 25)
    if not CONTROL:
        c.procs[owner].terminate()
        c.procs[owner].wait()
    end = c.now() + 120
    while c.now() < end:
        code, alarms = c.api("GET", "/v1/alarms", on=other)
        time.sleep(0.1)
        if code == 200:
            false |= {a["id"] for a in alarms if a["code"] in ("meter_stale", "power_cut")}
    if not CONTROL:
        c.start(owner)
        c.ready()
    if false:
        break
say(
    f"false alarms listed: {len(false)}",
    sorted(false)[:3],
    "; posted:",
    sum(id.startswith(("meter_stale", "power_cut")) for id in w.ids()),
    "; feeds refused:",
    sum(a[0] != 200 for a in f.meter_answers),
)
sys.exit(bool(false))
