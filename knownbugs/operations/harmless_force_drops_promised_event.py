#!/usr/bin/env python3
"""An event is admitted for 12 hours ahead, and one device in twenty is out of reach. One server is down, another restarts, and the gate is forced over
current disks, which "loses nothing"; "events go on meanwhile". Expected: the reachable homes get their plans. The control starts the missing server instead."""

from _ops import *

c = Cluster(servers=3, shards=2, speed=60)
f = Returning(c, feeders=1, per_feeder=2, homes=20, kva=90)
c.wait(5)
for h in ("h19", "h39"):
    f.home[h].offline = True
c.wait(3)
start = c.soon(12 * 60 + 15)
kw = c.call(start, 60, 1)["admitted_kw"]
assert kw > 20
c.kill("c")
c.kill("b")
c.start("b")
time.sleep(2)
if not CONTROL:
    must(c.cli("cluster", "force-gate", "--accept-loss", "--server", url(c, "a")))
c.start("c")
c.ready()
c.until(start - 11 * 3600 - 30 * 60)
armed = sum(bool(d.plan and 1 in d.plan["events"]) for d in f.devs)
e = c.ok("GET", "/v1/events/1")
say(f"admitted {kw} kW; half an hour after plans were due, {armed} of 38 reachable homes hold one; shortfall", e.get("shortfall"), "; alarms", c.alarms())
say("a new call is admitted", c.call(c.soon(15), 60, 1).get("admitted_kw"), "kW")
sys.exit(armed < 10)
