#!/usr/bin/env python3
"""A running gateway is given a new key as docs/operations.md says: it is added again under its name, and joined into its directory. Then the authority is rotated.
Expected: the gateway follows the switch, and the rotation can be finished. With --control the gateway keeps its key."""

from _upkeep import *

c = Cluster(servers=1, shards=1, speed=0)
enrol_few(c)
where, port = invite_gateway(c)
gateway = run_node(c, "gateway", where)
need(eventually(lambda: node_ready(c, port), 30), "the gateway is ready")
time.sleep(2)
if not CONTROL:
    invite_gateway(c)
time.sleep(5)
rotate(c, "authority", "begin")
rotate(c, "authority", "switch")
followed(c, 60)
code, said = c.cli("cluster", "rotate", "authority", "finish", "--yes")
failures = open(where + ".log").read().count("could not save the renewed certificate")
verdict(
    code,
    f"the gateway {'runs' if gateway.poll() is None else 'has exited'}, and failed {failures} times to take a certificate; finish says: {said.splitlines()[-1]}",
)
