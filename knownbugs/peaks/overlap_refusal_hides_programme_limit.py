"""A programme allows four hours a day. A light cut is booked for 17:00 to 20:00, and another as light is then called for 18:00 to 21:00.
The homes have the heat for both. Overlapping events each count in full, so it is the programme that keeps them out. No server or link fails.
Expected: the second call is admitted, or its limits name the programme. They must not say that the heat is promised to other events.
With --control the second cut is from 21:00 to midnight, and so does not overlap."""

from _peaks import *

c = Cluster(servers=1, shards=1, speed=10)
f = Grid(c, [("f0", 90, 20)] * 3)
first, second = START + 2 * HOUR, START + (6 if CONTROL else 3) * HOUR
say(told(call(c, first, 180, 0.15, rebound_ceiling_pct=150)))
free = preview(c, second, 180, 0.15, rebound_ceiling_pct=150)
need(free["decision"] == "admitted", "the homes lack the heat for both")
programme(c, max_hours_per_day=4)
f.wait(1.5)
e = call(c, second, 180, 0.15, rebound_ceiling_pct=150)
say(told(e))
reasons = sorted({x["reason"] for x in e.get("limits", [])})
verdict("promised" in reasons, f"with no programme it gets {free['firm_kw']:.1f} kW; with the programme it was {e['decision']}, with the limits {reasons}")
