#!/usr/bin/env python3
"""A cut of two hours is called for three hours later. A backup is taken, and the event is cancelled before any home is preheated, so all heat as usual.
Just after the cut would have ended, the backup is restored, and the operator cancels the event again. Every device reports a later plan than the backup has.
Expected: next to nothing is paid for it. With --control the backup is taken after the cancel."""

from _upkeep import *

c = Cluster(servers=1, shards=1, speed=180)
f = Devices(c, feeders=1, per_feeder=2, homes=15, kva=75)
programme(c)
start = c.soon(180)
end = start + 7200
kw = admitted(c, start, 120, 1)
need(eventually(lambda: sum(held_ahead(c, d) > 30 for d in f.devs) > 20), "the homes have plans")
c.wait(6)
file = backup(c)
need(change(c, 1, cancel=True)[0] == 200, "the cancel is taken")
need(eventually(lambda: not any(held_ahead(c, d) for d in f.devs)), "every plan is withdrawn")
c.wait(6)
if CONTROL:
    file = backup(c)
c.until(end + 600)
need(not any(d.off_min for d in f.devs), "no home was ever held")
restore(c, file)
change(c, 1, cancel=True)
c.wait(40)
booked, drawn, kwh = paid(c, f, start, end)
verdict(
    kwh > 0.2 * 2 * kw,
    f"no home was held for a minute, and {kwh:.1f} kWh is paid for, of {2 * kw:.0f} once promised; the heaters drew {drawn:.1f} kWh, and the final rows say {booked:.1f}",
)
