#!/usr/bin/env python3
"""The record says what an operator did. A home is released with force, and another without. Expected: the event's record and the home's story tell them apart.
With --control the list of operators' actions is read instead."""

from _books import *

c = Servers()
f = Town(c, kva=100)
start, end = event(c, 30)
a, b = f.cut(start, 10)[:2]
c.release(a.home, force=True, reason="newborn")
c.release(b.home, reason="newborn")
c.wait(1)
forced = lambda x: "force" in json.dumps(x).lower()
if CONTROL:
    places = {"actions": [e for e in c.record() if e.get("home") == a.home]}
else:
    places = {
        "event": [e for e in c.record(event=1, kind="override") if e["home"] == a.home],
        "story": [l for l in c.get(f"/v1/homes/{a.home}/story")["lines"] if l.get("override")],
    }
say(places)
need(all(places.values()), "the release is recorded")
silent = [k for k, v in places.items() if not forced(v)]
verdict(silent, f"these do not say that it was forced: {silent}")
