#!/usr/bin/env python3
"""The messaging system answers 422 to any post that lists one home, which it does not know, and takes all others. An event is called on that home's feeder.
Then an event on the other feeder, whose residents have been told of it, is cancelled, and a new one is called there.
Expected: those residents are told of both "within seconds"; a minute is allowed. With --control the messaging system takes every post."""

from _access import *

c = Cluster(servers=1, shards=2, speed=5)
f = Fleet(c, feeders=2, per_feeder=1)
heard(c, f)
m = Messaging(c, lambda post: 422 if "h0" in post["homes"] and not CONTROL else 204)
dropped = call(c, c.soon(180), 60, 0.3, scope=["f1"])
assert eventually(lambda: len(m.told(dropped, "event.booked")) == 20, 30)
odd = call(c, c.soon(120), 240, 0.2, scope=["f0"])
assert eventually(lambda: m.refused or m.told(odd, "event.booked"), 30)
c.ok("POST", f"/v1/events/{dropped['id']}/changes", dict(request_id=rid(), cancel=True))
new = call(c, c.soon(150), 60, 0.3, scope=["f1"])
counts = lambda: (len(m.told(dropped, "event.changed") | m.told(dropped, "event.free")), len(m.told(new, "event.booked")))
eventually(lambda: counts() == (20, 20), 60)
verdict(
    counts() != (20, 20),
    "of 20 homes on the other feeder, %d were told of the cancel and %d of the new event; " % counts()
    + f"posts refused: {len(m.refused)}, of which {sum(p['event'] != odd['id'] for p in m.refused)} were for those events",
)
