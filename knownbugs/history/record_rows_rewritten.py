#!/usr/bin/env python3
"""An auditor follows the operators' record while calls are made and homes under no plan are released. Expected: the record is append-only,
so each read is the beginning of every later one. With --control the changes are deratings."""

from _ops import *

c = Cluster(speed=30)
f = Fleet(c, feeders=1, per_feeder=2, homes=10)
c.wait(4)
reads, stop = [], False


def follow(on):
    while not stop:
        reads.append(actions(c, on))


for n in c.names:
    c.ok("POST", "/v1/simulation/faults", dict(fsync_ms=30), on=n)
jobs = [threading.Thread(target=follow, args=(n,)) for n in c.names]
for j in jobs:
    j.start()
for i in range(10):
    if CONTROL:
        c.ok("POST", "/v1/transformers/t0/derate", dict(request_id=rid(), limit_kw=50 + i))
    elif i < 7:
        c.ok("POST", f"/v1/homes/h{i}/release", dict(request_id=rid()))
    else:
        c.call(c.soon(60 * i), 20, 0.5)
stop = True
for j in jobs:
    j.join()
last = actions(c)
changed = {(json.dumps(a), json.dumps(b)) for r in reads for a, b in zip(r, last) if a != b}
for a, b in {json.loads(x[0])["verb"]: x for x in changed}.values():
    say("read as", a, "\n  now  ", b)
say(f"rows that changed after they had been read: {len(changed)}")
sys.exit(bool(changed))
