#!/usr/bin/env python3
"""An import puts a transformer on another feeder of the same shard, as after switching. Later a home behind it, which has a water heater, is unenrolled.
Expected: the shard's owner goes on, and `owner_failed` is not raised. --control leaves the transformer on its feeder."""

from _replicas import *

c = Cluster(shards=1, speed=60)
f = Homes(c, feeders=2, per_feeder=2, homes=4, history=False)
need(c.upload("fleet", devices="device_id,home_id,kind,rated_kw,capacity_kwh\nh0-tank,h0,water_heater,3,8")[0] == 200, "the water heater")
c.wait(3)
if not CONTROL:
    need(c.upload("fleet?confirm=true", transformers="transformer_id,feeder\nt0,f1")[0] == 200, "the change of feeder")
c.wait(20)
sure(c, "DELETE", "/v1/homes/h0")
c.wait(15)
failed = alarms(c, "owner_failed")
panics = sum(log(c, n).count("owner has failed") for n in c.names)
stopped = sum(p.poll() is not None for p in c.procs.values())
verdict(failed or panics or stopped, f"{panics} panics of an owner, {len(failed)} owner_failed alarms, {stopped} servers stopped")
