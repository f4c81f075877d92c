"""Half of an event's homes are medically excluded, and the event says so. It is then extended by ten minutes. Expected: the
shortfall's cause is still homes_withdrawn (C13). --control: no extension."""

from _adm import *

c = Cluster(speed=40)
f = Fleet(c, feeders=1)
c.wait(4)
start = c.soon(40)
c.call(start, 60, 0.9)
medical(c, f.devs[::2])
c.wait(6)
say("before", status(c, 1)["event"].get("shortfall"))
if not CONTROL:
    change(c, 1, by_min=10)
c.wait(8)
short = status(c, 1)["event"].get("shortfall")
say("after", short)
assert short
verdict("homes_withdrawn" not in short["causes"], f"the causes are {short['causes']}")
