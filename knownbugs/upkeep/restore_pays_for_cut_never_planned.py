#!/usr/bin/env python3
"""A cut is booked twelve hours ahead, and a backup is taken before it has plans. It gets plans, and is cancelled hours before any preheating, so no home is held.
The backup is restored two hours after the cut would have ended. Each device sends back a bare version, and its total shows a normal day.
Expected: next to nothing is paid. With --control the backup is taken after the cancel."""

from _upkeep import *

c = Cluster(servers=1, shards=1, speed=360)
f = Devices(c, feeders=1, per_feeder=2, homes=15, kva=75)
programme(c)
start = c.soon(12 * 60)
end = start + 7200
kw = admitted(c, start, 120, 1)
c.wait(10)
file = backup(c)
need(not any(d.plan for d in f.devs), "the backup has no plans")
need(eventually(lambda: sum(held_ahead(c, d) > 30 for d in f.devs) > 20, 40), "the homes get plans")
need(change(c, 1, cancel=True)[0] == 200, "the cancel is taken")
need(eventually(lambda: not any(held_ahead(c, d) for d in f.devs)), "every plan is withdrawn")
c.wait(10)
if CONTROL:
    file = backup(c, "later")
skip(c, end + 2 * 3600, f)
c.wait(10)
clock = json.load(open(f"{c.dir}/a/config.json"))["cluster"]["clock"]
kill_all(c)
shutil.rmtree(c.dir)
must(tool(c, "restore", file, "--dir", c.dir, *c.spec))
c.profile()
config = json.load(open(f"{c.dir}/a/config.json"))
config["cluster"]["clock"] = clock  # the simulation goes on from where it was
json.dump(config, open(f"{c.dir}/a/config.json", "w"))
start_all(c)
c.wait(40)
again = change(c, 1, cancel=True)
c.wait(20)
need(not any(d.off_min for d in f.devs), "no home was ever held")
booked, drawn, kwh = paid(c, f, start, end)
verdict(kwh > 0.4 * kw, f"no home was held for a minute, and {kwh:.1f} kWh is paid for, of {2 * kw:.0f} once promised; cancelling again gave {again[0]}")
