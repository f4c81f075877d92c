#!/usr/bin/env python3
"""Every home has served an event today. An operator previews a second, the programme is limited to one event a day, and the operator confirms. Ten homes lose their links once they have a plan for it.
Expected: the call is refused, since it sees every earlier change. With --control there is no preview."""

from _pay import *


class Street(Town):
    fragile = ()

    def report(f, d, now):
        super().report(d, now)
        d.offline = d in f.fragile and bool(d.plan) and 2 in d.plan["events"]

    def read(f, d):
        if not d.offline:
            super().read(d)


c = Servers(speed=30)
f = Street(c)
programme(c)
start, end = event(c, 5, 1)
c.until(end + 120)
f.skip(START + 6 * HOUR)
c.wait(4)
start = c.soon(7)
f.fragile = f.devs[:10]
c.until(c.soon(1) + 2)
if not CONTROL:
    c.ok("POST", "/v1/previews", dict(start=iso(start), durations_min=[20], ask_kw_per_home=0.6))
programme(c, max_events_per_day=1)
second = c.call(start, 20, 0.6, **({} if CONTROL else dict(shown_kw=24)))
if second["decision"] == "refused":
    verdict(False, "the call is refused: " + second["reason"])
c.until(start + 1260)
f.fragile = ()
for d in f.devs:
    d.offline = False
c.wait(4)
rows = c.rows(2)
cut = [d.home for d in f.devs if d.held_off(start, start + 1200) > 10]
expected = c.get("/v1/events/2")["event"]["expected_kw"]
verdict(
    True,
    f"the call is {second['decision']} with {second['admitted_kw']} kW, of which {expected} are then expected; {len(cut)} homes are cut past their limit, and {len([h for h in cut if h not in rows])} of those have no settlement row",
)
