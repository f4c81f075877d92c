#!/usr/bin/env python3
"""Three servers, with the default 32 shards and the heap that a machine of 1 GiB gives them, hold 32 homes on 32 feeders. An operator gives protection
orders for the whole fleet, one after another, each with a limit for every quarter hour of the week. That is within the stated 256 orders of 700 steps.
Expected: no server passes 1 GiB, which is said to hold 6,000 homes; an order may be refused. The run ends when one has. --control gives 100 orders with no steps."""

from _replicas import *

os.environ.update(GOMEMLIMIT="614MiB", GOMAXPROCS="1")
cores = sorted(os.sched_getaffinity(0))
os.sched_setaffinity(0, random.sample(cores, min(2, len(cores))))
c = Cluster(shards=32, speed=1)
f = Homes(c, feeders=32, per_feeder=1, homes=1, kva=25, history=False)
time.sleep(3)
rest, given, end = [c.mem(n) for n in c.names], 0, time.time() + 200
while given < (100 if CONTROL else 256) and not over_memory(c, 1024) and time.time() < end:
    steps = [] if CONTROL else [{"from": iso(c.soon(15 + 15 * k)), "limit_kw": round(random.uniform(300, 600), 1)} for k in range(672)]
    code, answer = c.api("POST", "/v1/protections", dict(request_id=rid(), limit_kw=500, **dict(steps=steps) if steps else {}), timeout=20)
    if code in (400, 409, 413) and given:
        say("refused:", answer)
        break
    need(code in (200, 503, 0), f"an order: {answer}")
    given += 1
need(over_memory(c, 1024) or time.time() < end, f"all orders in time, but only {given}")
verdict(over_memory(c, 1024), f"after {given} orders the servers had used up to {[c.mem(n) for n in c.names]} MiB, from {rest}")
