#!/usr/bin/env python3
"""Feeder f0 has a standing protection order, and its homes take turns. An import respells it F0, all its transformers together, as fleet-data.md says.
Expected: the homes go on taking turns, or the import asks first. With --control the import keeps the spelling."""

from _upkeep import *

c = Cluster(servers=1, shards=1, speed=120)
f = Devices(c, feeders=1, per_feeder=2, homes=15, kva=39)
c.wait(4)
c.ok("POST", "/v1/protections", dict(request_id=rid(), scope=["f0"]))


def turns() -> int:
    return sum(held_ahead(c, d) > 60 for d in f.devs)


need(eventually(lambda: turns() >= 25, 40), "the homes take turns")
c.wait(5)
before: int = turns()
name: str = "f0" if CONTROL else "F0"
code, answer = c.upload("fleet", transformers=f"transformer_id,feeder\nt0,{name}\nt1,{name}\n")
say(code, answer)
if code == 428:
    verdict(False, "the import asks first")
need(code == 200, "the import is taken")
c.wait(10)
skip(c, c.now() + 26 * 3600, f)
f.weather(-8)
c.wait(120)
over: int = sum((f.kw(t, int(c.now() // 60) - m) or 0) > 38.3 for t in f.by_t for m in range(1, 91))
state: str = get(c, "/v1/protections")[0]["state"]
say(c.cli("transformer", "tonight")[1])
verdict(
    turns() < before / 2,
    f"{before} homes had turns ahead, and a day after the import {turns()} do; the order is {state}; {over} minutes over the limit in the last 90; alarms {c.alarms()}",
)
