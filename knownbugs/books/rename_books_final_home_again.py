#!/usr/bin/env python3
"""Rows that are final never change, and no home is paid twice. A home takes its plan, goes offline, and is moved to f1 in another shard. A device on f3, in that shard too, stays silent.
Twelve hours after the cut the home's row is final. Then f1 is merged into f3 by an import. Expected: the row's figures stay. With --control the import changes only a region."""

from _books import *

c = Servers(shards=2)
f = Town(c, feeders=4, per_feeder=1)
shard = {name: s["id"] for s in c.get("/v1/cluster")["shards"] for name in s["feeders"]}
need(shard["f0"] != shard["f1"] == shard["f3"], f"the feeders are placed so: {shard}")
start, end = event(c, 15)
away = f.cut(start, 15, f.on("f0"))[0]
away.offline = True
c.wait(1)
c.move(away.home, "t1")
c.until(start + 120)
f.on("f3")[0].offline = True
c.until(end + 7 * 60)
f.skip(end + 12 * 3600 + 300)
c.wait(3)
before = c.rows()[away.home]
c.load(transformers="transformer_id,region\nt1,north" if CONTROL else "transformer_id,feeder\nt1,f3")
c.wait(3)
after = c.rows()[away.home]
say("before", show(before), "\nafter ", show(after))
verdict(
    before["final"] and not after["final"] or after["baseline_kwh"] > 1.5 * before["baseline_kwh"],
    f"the row had a baseline of {before['baseline_kwh']:.2f} kWh, credit {before['reduction_kwh']:.2f} and final {before['final']}; now {after['baseline_kwh']:.2f}, {after['reduction_kwh']:.2f} and {after['final']}",
)
