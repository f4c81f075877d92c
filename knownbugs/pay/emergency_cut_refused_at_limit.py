#!/usr/bin/env python3
"""A programme allows one event a day, and the homes of t0 have had theirs. In the evening the other homes serve an event on the whole fleet. Other load then takes t0 past its limit, and the operator calls an emergency cut.
Expected: it ignores the programme's limits, so the homes of t0 are held. With --control the evening's event leaves t0 out of its scope."""

from _pay import *

c, f = evening_at_limit()
start = c.soon(6)
need(c.call(start, 90, 0.4, **(dict(scope=["t1", "t2"]) if CONTROL else {}))["decision"] != "refused", "the evening's call is admitted")
c.until(start + 120)
f.extra["t0"] = 42
c.wait(3)
cut = shed(c, 30)
say(cut["decision"], cut.get("reason", ""))
a, b = int(uniso(cut["call"]["start"])) + 300, int(uniso(cut["end"]))
c.until(b + 60)
held, limit, load = [d for d in f.by_t["t0"] if d.held_off(a, b)], c.limit("t0"), [f.kw("t0", m) or 0 for m in range(a // 60, b // 60)]
verdict(
    len(held) < 10,
    f"the emergency cut is {cut['decision']}, and holds {len(held)} of 20 homes; t0 is over its {limit} kW for {sum(kw > limit for kw in load)} of {len(load)} minutes, at up to {max(load):.1f} kW",
)
