#!/usr/bin/env python3
"""A programme allows one event a day. For the day after tomorrow, a morning cut is booked on f0, and then an evening cut on the whole fleet, which f1 alone can serve. The morning's is then moved by half an hour.
Expected: if that is admitted, the morning's cut delivers at least half of its promise. With --control it is not moved."""

from _pay import *

c = Servers()
f = Town(c, feeders=2, per_feeder=1)
programme(c, max_events_per_day=1)
c.until(START + 180)
start = MIDNIGHT + 2 * DAY + 7 * HOUR
morning = c.call(start, 60, 0.8, scope=["f0"])
evening = c.call(start + 10 * HOUR, 60, 0.4)
need("refused" not in (morning["decision"], evening["decision"]), "both calls are admitted")
if not CONTROL:
    code, answer = c.api("POST", "/v1/events/1/changes", dict(request_id=rid(), amend=dict(start=iso(start + 1800))))
    if code == 200 and answer["event"]["decision"] != "refused":
        morning, start = answer["event"], start + 1800
    else:
        verdict(True, f"the move is refused, though the same homes can serve it: {answer}")
c.wait(3)
f.skip(start - 900)
f.weather(f.outdoor)
c.until(start + 21 * 60)
status = c.get(f"/v1/events/{morning['id']}")
say(status["event"].get("shortfall"))
held = [d for d in f.on("f0") if d.held_off(start, start + 1200)]
verdict(
    len(held) < 5 or status["event"]["expected_kw"] < morning["admitted_kw"] / 2,
    f"event {morning['id']} was admitted with {morning['admitted_kw']} kW; {status['event']['expected_kw']} kW are expected of it, and it held {len(held)} of 20 homes in its first 20 minutes",
)
