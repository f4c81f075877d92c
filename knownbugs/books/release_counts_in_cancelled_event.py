#!/usr/bin/env python3
"""A release is an override of the event that holds the home. Events 1 and 2 are called, the second for three hours later. One home goes offline, event 2 is cancelled,
and in event 1's cut that home and one that is online are released. Expected: the cancelled event has no overrides. With --control nobody is released."""

from _books import *

c = Servers()
f = Town(c, kva=100)
start, end = event(c, 30, 1, notice=8)
need(c.call(start + 3 * 3600, 30, 1)["decision"] != "refused", "the second call is admitted")
c.wait(3)
both = [d for d in f.cut(start, 10) if 2 in d.plan["events"]][:2]
need(len(both) == 2, "plans serve both events")
both[0].offline = True
c.wait(1)
c.ok("POST", "/v1/events/2/changes", dict(request_id=rid(), cancel=True))
c.until(start + 300)
if not CONTROL:
    for d in both:
        c.release(d.home, force=True)
c.wait(2)
listed = [e["home"] for e in c.record(event=2, kind="override")]
verdict(listed or c.counts(2)["overriding"], f"the cancelled event counts {c.counts(2)['overriding']} overriding homes, and lists {listed}")
