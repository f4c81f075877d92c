"""One transformer of 25 is being shed for two hours. A call for 30 minutes on its feeder is then made. Expected: it gets what the
shed has left, which is nearly all of the other 24 transformers' kW (C10). --control: no shed."""

from _adm import *

c = Cluster(speed=30)
f = Fleet(c, feeders=1, per_feeder=25, kva=75)
c.wait(4)
could = preview(c, c.soon(12), 30, 0.8)["firm_kw"]
if not CONTROL:
    say("shed:", shed(c, "t0", 120)["admitted_kw"], "kW")
c.wait(2)
e = c.call(c.soon(10), 30, 0.8)
say(e["decision"], e.get("reason", ""))
verdict(e["admitted_kw"] < 0.7 * could, f"the call got {e['admitted_kw']:.0f} kW; before the shed it would have had {could:.0f}")
