#!/usr/bin/env python3
"""A salvaged backup is restored on a machine whose clock is three days behind. The servers' clocks are right, and half of the devices are silent.
Expected: the command refuses, as it does for any other backup, or the silent devices are in doubt and no cut is booked beside them. The control's clock is right."""

from _ops import *

c = Cluster(servers=1, shards=1, speed=0)
f = Returning(c, feeders=1, per_feeder=1, homes=20)
time.sleep(12)
for d in f.devs[:10]:
    d.offline = True
time.sleep(1)
kill_all(c)
file, _ = salvage(c, "a")
if not restore_on_wrong_clock(c, file, 0 if CONTROL else -3 * 86400):
    say("the restore was refused")
    sys.exit(0)
time.sleep(22)
unknown = sum(bool(c.ok("GET", f"/v1/homes/{d.home}")["devices"][0].get("plan_unknown")) for d in f.devs[:10])
say(f"{unknown} of 10 silent devices are shown with plan_unknown; generation", c.ok("GET", "/v1/cluster")["generation"], "alarms", c.alarms())
e = c.call(c.soon(10), 30, 1)
time.sleep(3)
booked = sum(e["id"] in p["events"] for d in f.devs for p in d.plans[-1:])
say(f"a call is {e['decision']} with {e['admitted_kw']} kW, and {booked} neighbours get plans for it")
sys.exit(booked > 0)
