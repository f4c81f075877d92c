#!/usr/bin/env python3
"""Server a is cut off. One operator ends a medical exclusion, and ends a freeze; each command waits at a and gets 503.
Meanwhile another operator's exclusion and freeze are confirmed by b. The commands then repeat themselves at b.
Expected: the later exclusion and freeze stand. The control makes them once the commands have finished."""

from rig import *
from _requests import *

c = Cluster(speed=1)
enrol(c)
c.go()
ann = add(c, "ann", "operator")


def protect():
    c.ok("PUT", "/v1/homes/h1/medical", on="b", token=ann)
    c.ok("PUT", "/v1/freeze", dict(frozen=True, reason="bad meters"), on="b", token=ann)


protect()
c.block("a", ["b", "c"])
c.block("b", ["a"])
c.block("c", ["a"])
time.sleep(8)
assert eventually(lambda: c.api("GET", "/v1/homes/h1", on="b")[0] == 200, 20)
servers = ["--server", url(c, "a") + "," + url(c, "b")]
commands = [spawn(c, "home", "medical", "h1", "--end", "--yes", *servers), spawn(c, "unfreeze", *servers)]
if CONTROL:
    [p.wait() for p in commands]
else:
    time.sleep(1)
protect()
for p in commands:
    say("the earlier command:", p.communicate()[0].decode().strip())
medical, frozen = bool(c.ok("GET", "/v1/homes/h1", on="b").get("medical")), c.ok("GET", "/v1/status", on="b")["freeze"]["frozen"]
say(f"after the later exclusion and freeze were confirmed: medical {medical}, frozen {frozen}")
sys.exit(not (medical and frozen))
