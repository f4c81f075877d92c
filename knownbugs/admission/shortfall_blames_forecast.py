"""Half of an event's homes opt out, from the end of its cut, so they leave the event (H1). Expected: the shortfall's cause is
homes_withdrawn (C13). --control: the opt-outs cover the cut itself."""

from _adm import *

c = Cluster(speed=40)
f = Fleet(c, feeders=1)
c.wait(4)
start = c.soon(40)
c.call(start, 60, 0.9)
for d in f.devs[::2]:
    c.ok("PUT", f"/v1/homes/{d.home}/opt-out", {"from": iso(start + (0 if CONTROL else 3600)), "until": iso(start + 86400)})
c.wait(14)
short = status(c, 1)["event"].get("shortfall")
say(short)
assert short
verdict("homes_withdrawn" not in short["causes"], f"the causes are {short['causes']}")
