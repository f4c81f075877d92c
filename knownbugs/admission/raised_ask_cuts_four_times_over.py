"""Three of four feeders are out of touch when 0.2 kW a home is called, so the fourth is asked for 0.8. The three return before the
cut. Expected: the event delivers about what was asked, and under twice that (H10, C14). --control: all are in touch at the call."""

from _adm import *

c = Cluster(speed=60)
f = Fleet(c, feeders=4, per_feeder=5)
c.wait(4)
away = [] if CONTROL else [d for d in f.devs if f.feeder[d.t] != "f0"]
offline(away)
c.wait(6)
start = c.soon(15)
e = c.call(start, 45, 0.2)
say(e["decision"], e["admitted_kw"], "of", e["asked_kw"])
offline(away, False)
c.until(start + 45 * 60 + 30)
true = f.cut_kw(start, start + 45 * 60)
say("homes held:", sum(d.held_off(start, start + 2700) > 0 for d in f.devs), "of 400; reported", round(report(c, 1)["mean_kw"]), "kW")
verdict(true > 2.5 * e["asked_kw"], f"asked for {e['asked_kw']:.0f} kW, and the homes were cut by {true:.0f}")
