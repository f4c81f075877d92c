#!/usr/bin/env python3
"""Residents are told of an event. The messaging system goes down, the event is extended, and it ends. Then the messaging system returns.
Expected: "nobody is told of an event that has already ended", other than that they are free. With --control the event is not extended."""

from _access import *

c = Cluster(servers=1, shards=1, speed=60)
f = Fleet(c, feeders=1, per_feeder=1)
heard(c, f)
m = Messaging(c)
start = c.soon(12)
e = call(c, start, 20, 0.3)
assert eventually(lambda: len(m.told(e, "event.booked")) == 20, 15)
m.answer = lambda post: 503
if not CONTROL:
    c.ok("POST", f"/v1/events/{e['id']}/changes", dict(request_id=rid(), by_min=15))
c.until(start + 50 * 60)
m.taken.clear()
m.answer = lambda post: 204
back = c.now()
time.sleep(15)
stale = [p for p in m.taken if p["type"] != "event.free"]
verdict(stale, f"from {hm(back)}, posts other than event.free: {[(p['type'], 'until ' + p['end'][11:16], len(p['homes'])) for p in stale]}")
