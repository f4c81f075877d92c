#!/usr/bin/env python3
"""In recovery, ten homes are moved to a transformer outside the event's scope. Its ledger is read in each of the next 25 minutes, and shows
their turns as granted. Expected: read afterwards, those minutes show the same, or are listed as not_kept (L13).
--control moves them to a transformer inside the scope."""

from _homes import *

c = Cluster(servers=1, speed=60)
f = Homes(c, feeders=2, per_feeder=3, kva=100)
c.wait(4)
start = c.soon(5)
need(c.call(start, 20, 1, scope=["f0", "f1"] if CONTROL else ["f0"])["decision"] != "refused", "the call is refused")
c.until(start + 1200)
for d in f.by_t["t0"][:10]:
    c.ok("PUT", f"/v1/homes/{d.home}/transformer", dict(transformer="t3"))


def ledger():
    l = c.ok("GET", f"/v1/transformers/t3/ledger?from={iso(start)}")
    return l, {uniso(m["at"]): m["granted_kw"] for m in l["minutes"]}


then, first = {}, c.soon(2)
for minute in range(first, first + 1500, 60):
    c.until(minute + 25)
    then[minute] = ledger()[1].get(minute, 0)
c.wait(10)
l, later = ledger()
gaps = [(uniso(g["from"]), uniso(g["until"])) for g in l.get("not_kept") or []]
granted = [m for m, kw in then.items() if kw > 0]
need(len(granted) >= 10, "too few minutes had turns")
lost = [m for m in granted if not later.get(m) and not any(a <= m < b for a, b in gaps)]
verdict(
    len(lost) > 3,
    f"{len(granted)} minutes showed up to {max(then.values())} kW granted at the time; {len(lost)} of them now show none, and not_kept is {l.get('not_kept')}",
)
