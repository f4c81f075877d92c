#!/usr/bin/env python3
"""c is down and b has restarted, so b waits at the gate for c and there is no majority. a never stopped, and is first in the profile.
Expected: `rebound cluster force-gate`, the runbook's way to see who is missing, names c. --control restarts a too."""

import re
from _links import *

c = Cluster(shards=2)
c.go()
time.sleep(1)
c.kill("c")
for n in "ab" if CONTROL else "b":
    c.kill(n)
    c.start(n)
time.sleep(6)
need(c.api("GET", "/readyz", on="a")[0] == 503, "a cluster with no majority")
code, text = c.cli("cluster", "force-gate")
say(code, text)
verdict(not re.search(r"\bc\b", text), "the command says: " + text.splitlines()[0])
