#!/usr/bin/env python3
"""One empty file is missing from a server's store, marker.manifest.*, as after a copy that leaves empty files out. The server is started,
and then the file is put back. Expected: the start is refused and harms nothing, so the data is still there. --control takes a table away instead."""

from _links import *

c = Cluster(servers=1, shards=2)
f = Fleet(c, feeders=1, per_feeder=2, homes=5)
time.sleep(1)
for _ in range(2):
    c.kill("a")
    c.start("a")
    c.ready()
c.kill("a")
store = c.dir + "/a/store/"
tables = lambda: {x for x in os.listdir(store) if x.endswith(".sst")}
taken = min(tables()) if CONTROL else next(x for x in os.listdir(store) if x.startswith("marker.manifest"))
os.rename(store + taken, c.tmp + "/taken")
before = tables()
c.start("a")
within(10, lambda: c.procs["a"].poll() is not None or c.api("GET", "/readyz", timeout=2)[0] == 200)
say(log(c, "a").splitlines()[-1][-250:])
if c.procs["a"].poll() is not None:
    gone = before - tables()
    say(f"the refused start deleted {len(gone)} of {len(before)} tables")
    os.rename(c.tmp + "/taken", store + taken)
    c.start("a")
    within(10, lambda: c.procs["a"].poll() is not None or c.api("GET", "/readyz", timeout=2)[0] == 200)
code, status = c.api("GET", "/v1/status")
whole = code == 200 and status["homes"] == 10
verdict(not whole, "the data is whole" if whole else "with the file put back, the data is gone")
