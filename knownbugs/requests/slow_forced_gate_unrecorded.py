#!/usr/bin/env python3
"""Two of three servers restart and wait at the gate. Their disks are slow for a moment. An admin forces the gate, and the cluster starts.
Expected: the record says who forced it. In the control the disks are quick."""

from rig import *
from _requests import *

c = Cluster(speed=1)
enrol(c)
c.go()
time.sleep(1)
for n in c.names:
    c.kill(n)
for n in "ab":
    c.start(n)
assert eventually(lambda: all(c.api("GET", "/v1/me", on=n)[0] == 200 for n in "ab"), 20)
time.sleep(3)
assert c.api("GET", "/readyz")[0] == 503
for n in "ab":
    c.ok("POST", "/v1/simulation/faults", dict(fsync_ms=0 if CONTROL else 1500), on=n)
say(c.cli("cluster", "force-gate", "--accept-loss"))
for n in "ab":
    c.ok("POST", "/v1/simulation/faults", dict(fsync_ms=0), on=n)
c.ready("ab")


def rows():
    return [r["action"]["detail"] for r in c.ok("GET", "/v1/record") if "gate" in r["action"].get("detail", "")]


found = eventually(rows, 15)
say("the cluster is running; rows about the gate:", found)
sys.exit(not found)
