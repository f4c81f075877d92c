#!/usr/bin/env python3
"""Of five servers e is down. b, c and d are removed at the same moment, which would leave one running of two.
Expected: one of the removals is refused, as it is when they are sent in turn (--control), and the others finish."""

from _links import *

c = Cluster(servers=5, shards=8)
c.go()
c.kill("e")
time.sleep(4)
answers = {}


def remove(n):
    answers[n] = c.api("DELETE", f"/v1/cluster/members/{n}", on="a", timeout=40)


if CONTROL:
    [remove(n) for n in "bcd"]
else:
    [t.join() for t in [background(remove, n) for n in "bcd"]]
say(answers)
leaving = lambda: [m["name"] for m in members(c, "a") if not m["voter"]]
within(10, lambda: not leaving())
stuck = leaving()
say(health(c, "a"))
verdict(stuck, f"still leaving after 50 s: {stuck}")
