#!/usr/bin/env python3
"""While the homes' links are down, all servers restart on clocks that are three hours ahead. Within minutes the clocks are mended and the homes return.
An event is then called, and twenty homes give an hour's cut, all on the right time. As the true time reaches the hour that the wrong clocks had shown,
the owner's server is restarted.
Expected: a failover loses no energy, so the settlement stays as it was. --control restarts on right clocks."""

from _replicas import *

c = DayOld(shards=1, speed=75)
f = Homes(c, feeders=1, per_feeder=1, homes=20, kva=75)
c.wait(4)
for d in f.devs:
    d.offline = True
c.wait(1)
restart_all(c, 0 if CONTROL else 3)
first = c.now() + 3 * 3600
c.wait(4)
set_clocks(c)
for d in f.devs:
    d.offline = False
need(within(40, lambda: right(c)), "the right time")
c.wait(5)
start = c.soon(10)
start += (int(first) // 60 * 60 - 120 - start) % 900  # models are saved every 15 minutes from a cut's start
e = sure(c, "POST", "/v1/events", dict(request_id=rid(), start=iso(start), duration_min=60, ask_kw_per_home=1))
need(e["decision"] != "refused" and start + 4800 < first, "the event in time")
c.until(first - 8 * 60)
before = settled(c, e["id"])
need(before > 10, "some pay")
n = c.layout()[1]["f0"]
c.until(first + 9 * 60)
c.procs[n].terminate()
c.procs[n].wait()
c.start(n)
c.ready()
c.wait(10)
after = settled(c, e["id"])
verdict(after < 0.85 * before, f"the rows came to {before:.1f} kWh before one server was restarted, and to {after:.1f} kWh after that; alarms: {c.alarms()}")
