#!/usr/bin/env python3
"""An event is extended by 30 minutes, extended by 30 more, and shortened by 30. The receiver drops a post whose webhook-id it has seen, as Standard Webhooks says to.
Expected: the last end that it has taken for each home is the event's end. With --control the event is shortened by 20, to an end that it never had."""

from _pay import *

c = Servers()
f = Town(c)
r = Receiver(c)
start, end = event(c, 60, 0.5, notice=20)
need(r.wait(lambda: r.fresh), "the booking is posted")
for by in (30, 30, -20 if CONTROL else -30):
    before = len(r.posts)
    c.ok("POST", "/v1/events/1/changes", dict(request_id=rid(), by_min=by))
    end += 60 * by
    need(r.wait(lambda: len(r.posts) > before), "the change is posted")
    c.wait(2)
c.wait(5)
for p in r.posts:
    say(p["id"], p["type"], "end", p["data"]["end"], "" if any(p is q for q in r.fresh) else "(dropped as a repeat)")
told = {h: uniso(r.of(h)[-1]["data"]["end"]) for h in f.home}
wrong = [h for h in told if told[h] != end]
verdict(wrong, f"the cut ends at {hm(end)}; {len(wrong)} of {len(told)} homes were last told another end {sorted({hm(told[h]) for h in wrong})}")
