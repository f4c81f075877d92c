#!/usr/bin/env python3
"""A programme allows one event a day. A small event has given plans to a few homes, and has five minutes left. A call is made for the late evening.
Expected: it gets at least half of what it gets ten minutes later, since most homes have used nothing. With --control it is made ten minutes later."""

from _pay import *

c = Servers(speed=100)
f = Town(c, per_feeder=4)
programme(c, max_events_per_day=1)
start, end = event(c, 30, 0.06)
c.until(end + (300 if CONTROL else -300))
spared = [d.home for d in f.devs if not d.plans]
need(len(spared) > 50, "the small event spares most homes")
used = [h for h in spared if (s := c.get("/v1/homes/" + h)["season"])["events"] > s["booked_events"]]
evening = c.call(MIDNIGHT + 23 * HOUR, 45, 0.5)
verdict(
    evening["admitted_kw"] < 20,
    f"{len(spared)} of 80 homes have had no plan, and {len(used)} of those are said to have served; the evening's call for 40 kW is {evening['decision']}, with {evening['admitted_kw']}",
)
