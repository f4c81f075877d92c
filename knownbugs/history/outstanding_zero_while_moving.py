#!/usr/bin/env python3
"""A home is out of touch and holds a plan for an event that is then cancelled, so one silent home is outstanding. Imports then move it to another
shard and back, while the count is read. Expected: it is never all zero, since the device holds its plan throughout. With --control it moves within its shard."""

from _ops import *

c = Cluster(speed=20)
f = Fleet(c, feeders=2, per_feeder=2, homes=10)
c.wait(4)
e = c.call(c.soon(100), 60, 1)["id"]
c.wait(2)
d = next(d for d in f.by_t["t0"] if d.plan and d.plan["caps"])
d.offline = True
c.wait(1)
plan = d.plan
c.ok("POST", f"/v1/events/{e}/changes", dict(request_id=rid(), cancel=True))
end = time.time() + 30
while (n := c.ok("GET", "/v1/outstanding")) != dict(reachable=0, silent=1, shards=0):
    assert time.time() < end, n
    time.sleep(0.5)
stop, counts = False, {}


def read(on, query):
    while not stop:
        code, n = c.api("GET", "/v1/outstanding" + query, on=on)
        if code == 200:
            x = counts.setdefault(query, [0, 0])
            x[0] += not any(n.values())
            x[1] += 1


jobs = [threading.Thread(target=read, args=x) for x in zip(c.names, ("", f"?event={e}", f"?home={d.home}"))]
for j in jobs:
    j.start()
for i in range(20):
    assert c.upload("fleet", homes=f"home_id,transformer_id\n{d.home},{'t0' if i % 2 else 't1' if CONTROL else 't2'}")[0] == 200
    time.sleep(0.2)
stop = True
for j in jobs:
    j.join()
assert d.plan is plan
say("answers of all zero, and all answers:", counts, "; at rest:", c.ok("GET", "/v1/outstanding"))
sys.exit(any(x[0] for x in counts.values()))
