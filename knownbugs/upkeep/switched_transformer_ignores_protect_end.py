#!/usr/bin/env python3
"""Feeder f0 is protected, and an import switches its transformer t0 to feeder f1. Ten minutes later the order is ended.
Expected: t0's homes are free within two hours, like their neighbours. With --control the import leaves t0 on f0."""

from _upkeep import *

c = Cluster(servers=1, shards=1, speed=120)
f = Devices(c, feeders=2, per_feeder=2, homes=12, kva=31)
c.wait(4)
order: dict = c.ok("POST", "/v1/protections", dict(request_id=rid(), scope=["f0"]))
need(eventually(lambda: sum(held_ahead(c, d) > 60 for d in f.devs) >= 22, 40), "the homes take turns")
c.wait(5)
need(c.upload("fleet?confirm=true", transformers=f"transformer_id,feeder\nt0,{'f0' if CONTROL else 'f1'}\n")[0] == 200, "the import is taken")
c.wait(10)
must(c.cli("protect", "end", str(order["id"]), "--yes"))
c.wait(170)
ahead: list[int] = [held_ahead(c, d) for d in f.by_t["t0"]]
verdict(
    max(ahead) > 60,
    f"170 minutes after the end, {sum(a > 60 for a in ahead)} homes of 12 are still to be held off, for up to {max(ahead)} minutes; alarms {c.alarms()}",
)
