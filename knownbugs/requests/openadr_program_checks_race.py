#!/usr/bin/env python3
"""Thirty OpenADR clients create a program of one name at once; then, with 99 stored, thirty create one each; then a program is deleted
while an event is created in it.
Expected: one of a name, 100 in all, and no event without its program. The control sends the same requests one after another."""

from concurrent.futures import ThreadPoolExecutor
from rig import *
from _requests import *

c = Cluster(speed=10)
f = Fleet(c, feeders=1, per_feeder=2)
c.wait(1)


def together(requests):
    ready = [
        begin(c, m, ADR + p, b, on=c.names[i % 3]) if b and not CONTROL else (lambda m=m, p=p, b=b: c.api(m, ADR + p, b))
        for i, (m, p, b) in enumerate(requests)
    ]
    with ThreadPoolExecutor(1 if CONTROL else 30) as pool:
        return list(pool.map(lambda finish: finish(), ready))


def stored():
    return [p for skip in (0, 50, 100) for p in c.ok("GET", f"{ADR}/programs?skip={skip}")]


orphans = 0
for i in range(10):
    pid = program(c, f"brief {i}")
    made, deleted = together([("POST", "/events", event(pid, c.soon(30 + 60 * i), 10)), ("DELETE", "/programs/" + pid, None)])
    orphans += made[0] == 201 and deleted[0] == 200
together([("POST", "/programs", dict(programName="twin"))] * 30)
twins = sum(p["programName"] == "twin" for p in stored())
for i in range(99 - len(stored())):
    program(c, f"p{i}")
together([("POST", "/programs", dict(programName=f"last {i}")) for i in range(30)])
total = len(stored())
say(f"{twins} programs of one name; {total} in all; events whose program was deleted: {orphans} of 10")
sys.exit(twins > 1 or total > 100 or orphans > 0)
