"""A transformer's report is read after a cut of 12 minutes that held all its homes. Expected: firm_kw is the worst 15 minutes or the
mean if that is lower, as in the feeder's report, and not 0 (M6). --control: the cut lasts 15 minutes."""

from _adm import *

c = Cluster(speed=60)
f = Fleet(c, feeders=1, per_feeder=1)
c.wait(4)
start = c.soon(5)
c.call(start, 15 if CONTROL else 12, 1.5)
c.until(start + 20 * 60)
t, whole = report(c, 1, "?transformer=t0"), report(c, 1)
say(f"the event, which has only this transformer: mean {whole['mean_kw']:.1f}, firm {whole['firm_kw']:.1f}")
verdict(t["firm_kw"] < 0.5 * whole["firm_kw"], f"the transformer: mean {t['mean_kw']:.1f}, firm {t['firm_kw']:.1f}")
