#!/usr/bin/env python3
"""A follower's disk hangs, and changes go on until it needs a snapshot. The changes are one weather feed, sent again and again.
Expected: the leader's log stays bounded, as it does when that follower is down (--control)."""

from _links import *

c = Cluster(speed=1, shards=1)
T = "transformer_id,feeder,kva\n" + "".join(f"t{i},f{i // 50},60\n" for i in range(1000))
H = "home_id,transformer_id,medical\n" + "".join(f"h{i},t{i // 20},no\n" for i in range(20000))
D = "device_id,home_id,kind,rated_kw\n" + "".join(f"d{i},h{i},heat_pump,3\n" for i in range(20000))
a = c.upload("fleet", transformers=T, homes=H, devices=D)
need(a[0] == 200, str(a)[:300])
c.go()
for n in "bc":
    c.ok("PUT", f"/v1/cluster/members/{n}/drain")
c.kill("c")
c.start("c")
c.ready(["c"])  # a store starts with little room in memory, and so fills up sooner
c.kill("c") if CONTROL else c.ok("POST", "/v1/simulation/faults", dict(fsync_ms=3.6e6), on="c")
feeds = [
    json.dumps(
        [{"zone": "default", "points": [{"at": iso(START + m * 60), "outdoor_c": round(random.uniform(-9, -7), 2)} for m in range(-6000, 3000)]}]
    ).encode()
    for _ in range(2)
]


def live_after(n):
    for t in [background(lambda: [c.api("POST", "/v1/feeds/weather", feeds[i % 2]) for i in range(n // 3)]) for _ in range(3)]:
        t.join()
    for _ in range(2):
        c.ok("GET", "/debug/pprof/heap?gc=1")
    return int(metric(c, "a", "go_memstats_heap_alloc_bytes")) >> 20


sizes = [live_after(n) for n in (2250, 900, 900)]
say("live heap of the leader, MiB:", sizes)
growth = sizes[-1] - min(sizes)
verdict(growth > 35, f"past the bound on its log, the leader grew by {growth} MiB")
