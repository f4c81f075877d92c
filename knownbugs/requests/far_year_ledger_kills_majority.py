#!/usr/bin/env python3
"""A viewer mistypes the year in one ledger read: --from 2172-01-18. Each server has 1 GiB, and is killed past that.
Expected: a refusal or an empty ledger, and every server alive. The control types the right year."""

from rig import *
from _requests import *

c = Cluster(speed=1)
enrol(c)
c.go()
cap = Cap(c)
c.cli("operator", "add", "vic", "--role", "viewer", "--out", c.tmp + "/vic.json")
out = spawn(c, "transformer", "ledger", "t0", "--from", "2027-01-18" if CONTROL else "2172-01-18", profile=c.tmp + "/vic.json").communicate(timeout=100)[0]
time.sleep(1)
say(out.decode()[:300])
say(f"servers killed: {cap.killed} of 3; most memory {cap.peak} MiB")
sys.exit(bool(cap.killed))
