"""Twelve homes whose devices keep episodes apart have one plan for an afternoon's cut and an evening's. Six residents override the afternoon's cut, and then the evening's is cancelled.
All devices stay reachable for 45 minutes more. Then their links are lost until after the evening.
Expected: the cancel has reached every device by then, so no home is held for half of the cancelled hour or more.
With --control nobody overrides."""

from _orders import *

c = Cluster(servers=1, speed=200)
f = Episodic(c, feeders=1, per_feeder=2, homes=6, kva=100)
c.wait(10)
start = c.soon(20)
evening = start + 310 * 60
call(c, start, 40, 3)
e = call(c, evening, 60, 3)
c.until(start + 15 * 60)
if not any(e["id"] in d.plan["events"] for d in f.devs if d.plan):
    raise RuntimeError("no plan has the evening's cut")
for d in [] if CONTROL else [d for d in f.devs[::2] if d.plan]:
    f.override(d)
c.wait(10)
change(c, e, cancel=True)
c.wait(45)
outstanding = sure(c, "GET", "/v1/outstanding")
for d in f.devs:
    d.offline = True
c.until(evening + 62 * 60)
held = {d.home: n for d in f.devs if (n := d.held_off(evening, evening + 3600)) >= 30}
verdict(
    held,
    f"45 minutes after the cancel, {outstanding} were outstanding; {len(held)} of 12 homes were held in the cancelled hour, for {sorted(held.values())} minutes",
)
