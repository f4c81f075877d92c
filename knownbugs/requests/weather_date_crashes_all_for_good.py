#!/usr/bin/env python3
"""A token with the role operator feeds one weather point, for a zone with no weather yet, dated 6053-01-23T01:00Z (a garbled year).
Expected: 400, or the point is named as unused. The fault: all three servers panic, and panic again at every start.
The control dates the point 2053."""

from rig import *
from _requests import *

c = Cluster(servers=3, speed=1)
enrol(c)
c.go()
feed = add(c, "weather", "operator")
at = ("2053" if CONTROL else "6053") + "-01-23T01:00:00Z"
say("the feed got", c.api("POST", "/v1/feeds/weather", [dict(zone="default", points=[dict(at=at, outdoor_c=-8)])], token=feed, timeout=15))


def dead():
    return [n for n in c.names if c.procs[n].poll() is not None]


eventually(lambda: len(dead()) == 3, 10)
first = dead()
say("servers that exited:", first)
for attempt in range(2 if first else 0):
    for n in dead():
        c.start(n)
    eventually(lambda: len(dead()) >= 2, 15)
    time.sleep(2)
    say("after a restart, exited:", dead(), "; readyz:", [c.api("GET", "/readyz", on=n, timeout=3)[0] for n in c.names])
for n in first[:1]:
    say(next((l for l in open(f"{c.tmp}/{n}.log") if l.startswith("panic")), "").strip())
sys.exit(bool(first))
