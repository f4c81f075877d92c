#!/usr/bin/env python3
"""With a retention of one day, an event is called, and during its cut an operator derates a transformer, freezes the planning and releases a home.
33 hours later the event is still kept. Expected: so are those actions, since no day goes while a kept event has an entry in it.
The hours pass while the server is off, and meters bear them out. The control sets no retention."""

import wallclock
from _ops import *

c = Cluster(servers=1, shards=1, speed=60)
f = Fleet(c, feeders=1, per_feeder=8, homes=3)
c.wait(3)
if not CONTROL:
    must(c.cli("settings", "--retention-days", "1", "--yes"))
start = c.soon(4)
c.call(start, 20, 1)
c.until(start + 120)
c.ok("POST", "/v1/transformers/t0/derate", dict(request_id=rid(), limit_kw=40))
c.ok("PUT", "/v1/freeze", dict(frozen=True, reason="test"))
c.ok("PUT", "/v1/freeze", dict(frozen=False))
c.ok("POST", "/v1/homes/h1/release", dict(request_id=rid(), force=True, reason="newborn"))
c.wait(2)
c.stop = True
verbs = lambda: [r["action"]["verb"] for r in actions(c)]
say("on the day:", verbs())
for hours in (27, 30, 33):
    c.kill("a")
    wallclock.start(c, "a", hours * 3600 // c.speed)
    c.ready()
    for _ in range(16):
        c.api(
            "POST",
            "/v1/feeds/meters",
            [dict(transformer=t, end=iso(int(c.now() + hours * 3600) // 60 * 60), interval_s=60, load_kw=10 + random.random()) for t in f.by_t],
        )
        time.sleep(0.5)
kept = c.api("GET", "/v1/events/1")[0] == 200
left = verbs()
say(c.ok("GET", "/v1/status")["now"], "the event is kept:", kept, "; actions:", left)
sys.exit(kept and not {"derate", "freeze", "release"} <= set(left))
