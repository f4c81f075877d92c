#!/usr/bin/env python3
"""A week of 20 house meters is imported. Four homes turn out to be behind the other transformer, and are moved. Every meter is then sent again, in one request.
Expected: each meter counts once, so the event's check shows the same load as before. With --control no home is moved."""

from _pay import *

c, f, start = after_an_event(per_feeder=2)
text = table("meter_id,home_id,interval_start,kWh", [("M" + h, h, iso(t), 1 if start <= t < start + 2 * HOUR else 2) for h in f.home for t in WEEK])
need(c.upload("house-meters", house_meters=text)[0] == 200 and metered(c) == [20, 20], "the first import is read rightly")
say("before:", c.cli("event", "check", "1")[1])
if not CONTROL:
    for h in list(f.home)[:4]:
        c.move(h, "t1")
c.wait(2)
c.upload("house-meters", house_meters=text)
say("after:", c.cli("event", "check", "1")[1])
judge_file(c, text, 20)
