#!/usr/bin/env python3
"""All five servers stand still (SIGSTOP), and an operator runs 'freeze'.
Expected: it gives up after 30 s, or at most one attempt later (42 s is allowed). The control has three servers."""

from rig import *
from _requests import *

c = Cluster(servers=3 if CONTROL else 5, speed=1)
for p in c.procs.values():
    p.send_signal(signal.SIGSTOP)
began = time.time()
code, _ = c.cli("freeze")
took = time.time() - began
say(f"exit {code} after {took:.0f} s")
sys.exit(took > 42)
