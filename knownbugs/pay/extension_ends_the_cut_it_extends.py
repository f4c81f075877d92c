#!/usr/bin/env python3
"""A programme allows one event a day. An hour's cut runs on t0, and another is booked on its whole feeder for half an hour after, which the other homes will serve. The first is extended by that half hour.
Expected: whether or not the extension is taken, the first hour is still cut. With --control it is extended by 20 minutes, which leaves a gap."""

from _pay import *

c = Servers(speed=100)
f = Town(c, per_feeder=3)
programme(c, max_events_per_day=1)
start, end = event(c, 60, 0.7, notice=10, scope=["t0"])
need(c.call(end + 1800, 60, 0.2)["decision"] != "refused", "the second call is admitted")
c.until(start + 300)
say("the extension gets", c.api("POST", "/v1/events/1/changes", dict(request_id=rid(), by_min=20 if CONTROL else 30))[0])
c.until(end + 240)
first = c.get("/v1/events/1")["event"]
kw = [p["reduction_kw"] for p in c.get("/v1/events/1/reduction")["points"] if uniso(p["at"]) < end]
mean = sum(kw) / len(kw)
held = [sum(d.held_off(t, t + 60) for d in f.by_t["t0"]) for t in range(start + 120, end, 600)]
verdict(
    mean < first["admitted_kw"] / 2,
    f"the first hour was admitted with {first['admitted_kw']} kW and gave {mean:.1f}, with {'a' if first.get('shortfall') else 'no'} shortfall shown; homes held every ten minutes: {held}",
)
