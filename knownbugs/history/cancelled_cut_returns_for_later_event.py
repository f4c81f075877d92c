#!/usr/bin/env python3
"""Two events are booked, 25 minutes and nearly 7 hours ahead. The first is cancelled 22 minutes before its start, and nothing is outstanding.
Expected: no home is held off for most of the cancelled half hour. With --control the first is never called."""

from _ops import *

c = Cluster(speed=40)
f = Fleet(c, feeders=2, per_feeder=4, homes=10, kva=150)
c.wait(4)
first, second = c.soon(25), c.soon(400)
for start in (second,) if CONTROL else (first, second):
    e = c.call(start, 30, 1)
    assert e["decision"] != "refused", e
c.wait(3)
if not CONTROL:
    c.ok("POST", "/v1/events/1/changes", dict(request_id=rid(), cancel=True))
held = lambda: sum(sum(d.cap(first // 60 + m) == 0 for m in range(30)) >= 25 for d in f.devs)
c.wait(3)
say("three minutes after the cancel, plans that hold a home off in 25 of those 30 minutes:", held(), "; outstanding", c.ok("GET", "/v1/outstanding"))
c.until(first + 600)
left = c.ok("GET", "/v1/outstanding")
c.until(first + 1860)
cut = [d for d in f.devs if d.held_off(first, first + 1800) >= 25]
say(
    f"homes that were held off for 25 or more: {len(cut)} of 80; the load fell by {f.cut_kw(first, first + 1800) / 80:.2f} kW a home; outstanding {left}; alarms {c.alarms()}"
)
for d in cut[:2]:
    p = next(p for p in d.plans[::-1] if p["got"] < first)
    say(
        f"  {d.id} got at {hm(p['got'])}, for events {p['events']}:",
        [(hm(m * 60), w) for m, w in p["caps"][:4]],
        "; the first cut was to be",
        hm(first),
        "to",
        hm(first + 1800),
    )
sys.exit(bool(cut))
