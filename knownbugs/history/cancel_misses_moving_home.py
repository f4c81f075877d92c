#!/usr/bin/env python3
"""Homes hold plans with the cuts of two events. In a freeze, forty are moved to another shard, one after another, and the first event is cancelled
meanwhile. Expected: no home that is in touch is cut for it, or else it is counted as outstanding. With --control the moves end before the cancel."""

from _ops import *

c = Cluster(speed=40)
f = Fleet(c, feeders=2, per_feeder=4, homes=10, kva=150)
c.wait(4)
first, second = c.soon(25), c.soon(115)
for start in (first, second):
    e = c.call(start, 30, 1)
    assert e["decision"] != "refused", e
c.wait(2)
c.ok("PUT", "/v1/freeze", dict(frozen=True))
c.wait(1)
for n in c.names:
    c.ok("POST", "/v1/simulation/faults", dict(fsync_ms=40), on=n)
moved = f.on("f0")
jobs = [threading.Timer(i * 0.02, c.ok, ("PUT", f"/v1/homes/{d.home}/transformer", dict(transformer=f"t{4 + i % 4}"))) for i, d in enumerate(moved)]
for j in jobs:
    j.start()
time.sleep(3 if CONTROL else 0.4)
c.ok("POST", "/v1/events/1/changes", dict(request_id=rid(), cancel=True))
for j in jobs:
    j.join()
for n in c.names:
    c.ok("POST", "/v1/simulation/faults", dict(fsync_ms=0), on=n)
c.until(first - 120)
left = c.ok("GET", "/v1/outstanding")
c.until(first + 1800)
cut = [d.home for d in f.devs if d.held_off(first, first + 1800) >= 28]
say(
    f"outstanding two minutes before the cancelled start: {left}; alarms {c.alarms()}; homes held off for the whole cancelled cut: {len(cut)} {cut}; of those moved: {len(set(cut) & {d.home for d in moved})}"
)
sys.exit(len(cut) > left["reachable"] + left["silent"])
