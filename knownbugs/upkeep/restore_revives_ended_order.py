#!/usr/bin/env python3
"""A protection order is given for later, a backup is taken, and the order is ended before it starts. The backup is restored.
Expected: as with an event that had not begun, it holds nobody until confirmed, or at least `verify`, `restore` or an alarm names it. With --control the backup is taken after the end."""

from _upkeep import *

c = Cluster(servers=1, shards=1, speed=60)
f = Devices(c, feeders=1, per_feeder=2, homes=15, kva=39)
c.wait(4)
order: dict = c.ok("POST", "/v1/protections", dict(request_id=rid(), start=iso(c.soon(14 * 60))))
file: str = backup(c)
must(c.cli("protect", "end", str(order["id"]), "--yes"))
if CONTROL:
    file = backup(c)
c.wait(3)
need(not any(d.plans for d in f.devs), "no home has a plan")
told: str = must(tool(c, "backup", "verify", file)) + restore(c, file)
c.wait(5)
told += str(c.alarms())
skip(c, c.now() + 14 * 3600, f)
c.wait(25)
held: int = sum(held_ahead(c, d) > 60 for d in f.devs)
named: bool = "order" in told or "protect" in told.lower()
verdict(
    held > 0 and not named,
    f"the order is {get(c, '/v1/protections')[0]['state']}, and {held} homes of 30 take turns; named by verify, restore or an alarm: {named}",
)
