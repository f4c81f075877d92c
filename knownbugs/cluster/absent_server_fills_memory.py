#!/usr/bin/env python3
"""One server of three is stopped in a cluster with the default 32 shards, and the others go on taking changes. To stand in for days of
use, the changes are one large weather feed, sent again and again, so the state does not grow. Expected: each server stays within the
1 GiB that docs/sizing.md gives for a fleet a hundred times this size. --control leaves all three running."""

from _links import *

c = Cluster(speed=10, shards=32)
f = Fleet(c, feeders=32, per_feeder=1, homes=2, history=False)
time.sleep(2)
if not CONTROL:
    c.kill("c")
    f.gateways = ["a", "b"]
    time.sleep(2)
now = int(c.now()) // 3600 * 3600
feeds = [
    json.dumps([{"zone": "default", "points": [{"at": iso(now + m * 60), "outdoor_c": round(random.uniform(-9, -7), 2)} for m in range(-6000, 3000)]}]).encode()
    for _ in range(2)
]
sent, end, peak = 0, time.time() + 100, 0
while sent < 1400 and time.time() < end and peak <= 1100:
    sent += c.api("POST", "/v1/feeds/weather", feeds[sent % 2], on="a")[0] == 204
    peak = max(c.mem(n) for n in "ab")
    if sent % 100 == 0:
        say(sent, "feeds; resident MiB", [c.mem(n, "VmRSS") for n in "ab"])
verdict(peak > 1024, f"after {sent} feeds a server had {peak} MiB resident")
