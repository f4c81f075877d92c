#!/usr/bin/env python3
"""Feeders f0 and f1 are rated, and in substation mill. An import respells f0 as F0, as fleet-data.md says.
Expected: it keeps its rating and substation, or the import needs confirming. With --control the import keeps the spelling."""

from _upkeep import *

c = Cluster(servers=1, shards=1, speed=30)
f = Devices(c, feeders=2, per_feeder=1, homes=15)
c.wait(2)
for feeder in ("f0", "f1"):
    must(c.cli("rating", "feeder", feeder, "--limit-kw", "45", "--substation", "mill", "--yes"))
must(c.cli("rating", "substation", "mill", "--limit-kw", "85", "--yes"))
name: str = "f0" if CONTROL else "F0"
code, answer = c.upload("fleet", transformers=f"transformer_id,feeder\nt0,{name}\n")
say(code, answer)
if code == 428:
    verdict(False, "the import asks first")
need(code == 200, "the import is taken")
c.wait(3)
say(must(c.cli("rating", "list")))
row: dict = next(r for r in json.loads(must(c.cli("rating", "list", "--json")))["feeders"] if name in r.values())
event: dict = c.call(c.soon(20), 60, 0.5, scope=["mill"])
verdict(row.get("limit_kw") != 45 or event["homes"] != 30, f"the feeder is now {row}; a call on substation mill has {event['homes']} homes of 30")
