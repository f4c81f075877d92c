#!/usr/bin/env python3
"""A programme allows one event a day. A small event takes a few homes. After its cut, both transformers get an emergency cut, which does not count towards limits.
Expected: homes that had no plan until the small event's cut was over have used nothing, have no row in it, and can serve the evening. With --control there is no emergency cut."""

from _pay import *

c = Servers(speed=80)
f = Town(c)
programme(c, max_events_per_day=1)
start, end = event(c, 20, 0.1)
c.until(end + 120)
spared = [d.home for d in f.devs if not d.plans]
need(len(spared) >= 15, "the small event spares most homes")
if not CONTROL:
    for t in f.by_t:
        need(c.ok("POST", f"/v1/transformers/{t}/shed", dict(request_id=rid(), duration_min=15))["decision"] != "refused", "the emergency cut is admitted")
c.wait(90)
charged = [h for h in spared if c.get("/v1/homes/" + h)["season"]["events"]]
rows = [h for h in c.rows(1) if h in spared]
evening = c.call(MIDNIGHT + 23 * HOUR, 45, 1)
verdict(
    charged or rows,
    f"of {len(spared)} homes that event 1 spared, {len(charged)} are charged with it and {len(rows)} have a row in it; an evening call is {evening['decision']}, with {evening['admitted_kw']} kW",
)
