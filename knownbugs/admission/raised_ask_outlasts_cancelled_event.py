"""Event 1 has all of feeder f0, so event 2, which asks 0.4 kW a home of both feeders, gets it all from f1. Event 1 is cancelled before
the start. Expected: event 2 delivers about what it asked (H10). --control: there is no event 1."""

from _adm import *

c = Cluster(speed=60)
f = Fleet(c, per_feeder=10, kva=75)
c.wait(5)
start = c.soon(15)
if not CONTROL:
    c.call(start, 60, 2, scope=["f0"])
    c.wait(1)
e = c.call(start, 30, 0.4)
c.wait(1)
if not CONTROL:
    change(c, 1, cancel=True)
c.until(start + 1830)
true = f.cut_kw(start, start + 1800)
say(e["decision"], "reported", round(report(c, e["id"])["mean_kw"]))
verdict(true > 1.7 * e["asked_kw"], f"asked for {e['asked_kw']:.0f} kW, and the homes were cut by {true:.0f}")
