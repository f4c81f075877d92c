#!/usr/bin/env python3
"""A cut of two hours is booked twelve hours ahead, so it has no plans yet, and a backup is taken. The homes get their plans and make the cut. The backup is restored
half an hour after it, and every device sends back a plan that names the event. Expected, as the runbook says: the minutes that have passed are settled,
so the homes are paid for at least half of what they gave. With --control the backup is taken two hours later, when the homes have plans."""

from _upkeep import *

c = Cluster(servers=1, shards=1, speed=360)
f = Devices(c, feeders=1, per_feeder=2, homes=15, kva=75)
programme(c)
start = c.soon(12 * 60)
end = start + 7200
admitted(c, start, 120, 1)
c.wait(130 if CONTROL else 10)
file = backup(c)
need(any(d.plan for d in f.devs) == CONTROL, "the backup has plans only in the control")
c.until(end + 1800)
true = 2 * f.cut_kw(start, end)
need(true > 30, "the homes make the cut")
restore(c, file)
c.wait(60)
booked, drawn, kwh = paid(c, f, start, end)
verdict(kwh < true / 2, f"the homes gave {true:.1f} kWh, and {kwh:.1f} kWh is paid for; the heaters drew {drawn:.1f} kWh, and the final rows say {booked:.1f}")
