#!/usr/bin/env python3
"""A follower behind a slow link (100 kB/s) is cut off while 8 MB of changes are made, and comes back. It is over a minute behind.
Expected: safe-to-stop refuses to stop another server until it has caught up. --control has a fast link."""

from _links import *

c = Linked(shards=1, speed=1)
f = Fleet(c, feeders=1, per_feeder=1, homes=2, history=False)
time.sleep(2)
L = leader(c)
F, O = [n for n in c.names if n != L]
c.ok("PUT", f"/v1/cluster/members/{F}/drain")
c.ok("PUT", f"/v1/cluster/members/{O}/drain")
c.sever((F, L), (F, O))
time.sleep(1)
now = int(c.now()) // 3600 * 3600
feeds = [
    json.dumps([{"zone": "default", "points": [{"at": iso(now + m * 60), "outdoor_c": round(random.uniform(-9, -7), 2)} for m in range(-6000, 3000)]}]).encode()
    for _ in range(2)
]
for i in range(200):
    c.ok("POST", "/v1/feeds/weather", feeds[i % 2], on=L)
if not CONTROL:
    c.rate[F] = 100e3
c.sever()
need(within(20, lambda: next(m for m in members(c, L) if m["name"] == F)["up"]), "the link coming back")
time.sleep(5)
safe = c.ok("GET", f"/v1/cluster/members/{O}/safe-to-stop", on=L)
say(health(c, L), safe)
if not safe["safe"]:
    verdict(False, "it is refused")
c.procs[O].terminate()
c.procs[O].wait()
works = within(25, lambda: freeze(c, L, timeout=5)[0] in (200, 204))
verdict(not works, 'after the "safe" stop, ' + ("changes go on" if works else "no change was confirmed in 25 s"))
