#!/usr/bin/env python3
"""House meters bear out an event on both of two feeders. On the next day a transformer is switched from one feeder to the other, and that morning's readings come.
Expected: the check of the past event still agrees on both. With --control nothing is switched."""

from _pay import *

c, f, start = after_an_event(feeders=2, per_feeder=2)
gave, noise = c.get("/v1/events/1/reduction")["mean_kw"] / len(f.home), random.Random(1)


def send(hours):
    rows = [("M" + h, h, iso(t), round(2.5 + noise.uniform(-0.3, 0.3) - gave * (start <= t < start + 2 * HOUR), 3)) for h in f.home for t in hours]
    need(c.upload("house-meters", house_meters=table("meter_id,home_id,interval_start,kWh", rows))[0] == 200, "the readings are taken")
    return {x["feeder"]: (x["verdict"], round(x["metered_kw"], 1), round(x["reported_kw"], 1)) for x in c.get("/v1/events/1/meter-check")["feeders"]}


before = send(WEEK)
need(all(v[0] == "agree" for v in before.values()), f"the meters agree at first: {before}")
if not CONTROL:
    c.load("?confirm=true", transformers="transformer_id,feeder\nt0,f1")
c.wait(3)
after = send(range(MIDNIGHT + DAY, MIDNIGHT + DAY + 7 * HOUR, HOUR))
verdict(any(v[0] in ("less", "more") for v in after.values()), f"each feeder's verdict, metered kW and reported kW went from {before} to {after}")
