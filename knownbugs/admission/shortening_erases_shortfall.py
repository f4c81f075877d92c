"""Half of an event's homes are medically excluded, and it shows a shortfall. It is then shortened, leaving 15 minutes. Expected: it
goes on saying that less is expected than was admitted (C13). --control: no shortening."""

from _adm import *

c = Cluster(speed=60)
f = Fleet(c, feeders=1)
c.wait(4)
start = c.soon(8)
c.call(start, 90, 0.9)
medical(c, f.devs[::2])
c.until(start + 180)
e = status(c, 1)["event"]
say("before: expected_kw", e["expected_kw"], "worst at", e["shortfall"]["at"])
if not CONTROL:
    say("new end", change(c, 1, by_min=-72)[1]["event"]["end"])
c.until(start + 900)
e = status(c, 1)["event"]
true = f.cut_kw(start + 180, start + 900)
say("after: expected_kw", e["expected_kw"], "shortfall", e.get("shortfall"), "alarms", c.alarms())
verdict(not e.get("shortfall") and true < 0.9 * e["expected_kw"], f"{e['expected_kw']:.0f} kW are said to be expected, and {true:.0f} come")
