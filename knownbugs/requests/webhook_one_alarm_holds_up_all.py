#!/usr/bin/env python3
"""The webhook's receiver answers 503 to any post that has one particular alarm (the pager for that transformer is down), and takes all others. 40 alarms are due.
Expected: the other 39 arrive within 90 s. In the control it answers 400 to that alarm."""

from rig import *
from _requests import *

c = Cluster(servers=1, speed=10)
overloaded(c, 40)
bad = "over_without_event:t0"
w = Receiver(lambda alarms: (400 if CONTROL else 503) if any(a["id"] == bad for a in alarms) else 200)
hook(c, w)


def arrived():
    return sum(id.startswith("over_without_event") for id in w.ids())


eventually(lambda: arrived() == 39, 90)
say(f"{arrived()} of the other 39 arrived within 90 s")
sys.exit(arrived() < 39)
