#!/usr/bin/env python3
"""A home is opted out next week. A script whose variables are empty runs: home opt-out h1 --from '' --until ''.
Expected: a refusal, and the opt-out kept. The control gives two dates."""

from rig import *
from _requests import *

c = Cluster(servers=1, speed=1)
enrol(c)
c.go()
assert c.cli("home", "opt-out", "h1", "--from", "2027-01-25", "--until", "2027-02-01")[0] == 0
say(c.cli("home", "opt-out", "h1", "--from", "2027-03-01" if CONTROL else "", "--until", "2027-03-02" if CONTROL else ""))
left = c.ok("GET", "/v1/homes/h1").get("opt_outs")
say("its opt-outs:", left)
sys.exit(not left)
