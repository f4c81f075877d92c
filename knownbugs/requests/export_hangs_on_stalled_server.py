#!/usr/bin/env python3
"""'fleet homes' is under way from server a, which then stands still (SIGSTOP). The other two servers are well.
Expected: the command ends, or goes on elsewhere, within 75 s; the client promises 10 s an attempt and 30 s in all. The control kills a instead."""

from rig import *
from _requests import *

c = Cluster(speed=1)
enrol(c, 4000, 20, 8)
p = spawn(c, "fleet", "homes", "--json")
p.stdout.read(100)
time.sleep(2)
c.procs["a"].send_signal(signal.SIGKILL if CONTROL else signal.SIGSTOP)
began = time.time()
try:
    out = p.communicate(timeout=75)[0]
except subprocess.TimeoutExpired:
    say("the command is still waiting after 75 s; b answers", c.api("GET", "/v1/fleet", on="b")[0])
    sys.exit(1)
say(f"exit {p.returncode} after {time.time() - began:.0f} s:", out[-120:].decode())
sys.exit(0)
