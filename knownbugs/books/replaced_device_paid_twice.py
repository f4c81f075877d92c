#!/usr/bin/env python3
"""A home has one baseline. After the call, four homes' thermostats are taken off the wall and replaced, on the same heat pumps, and the new ones get plans.
Expected: those homes are credited about as much as their neighbours. With --control the old ones only fall silent."""

from _books import *

c = Servers()
f = Town(c, kva=100)
start, end = event(c, 30, 1.4, notice=10)
old = f.cut(start, 30)[:4]
for d in old:
    d.offline = True
c.wait(1)
for d in [] if CONTROL else old:
    f.add(d.id + "-new", d.home, replaces=d.id, like=d)
    f.by_t[d.t] = [x for x in f.by_t[d.t] if x is not d]
c.until(end + 240)
rows = c.rows()
theirs = [rows.pop(d.home) for d in old]
say(*map(show, theirs[:2]))
mean = lambda rs, k: sum(r[k] for r in rs) / len(rs)
others = list(rows.values())
verdict(
    mean(theirs, "reduction_kwh") > 1.6 * mean(others, "reduction_kwh"),
    f"their baseline is {mean(theirs, 'baseline_kwh'):.2f} kWh and their credit {mean(theirs, 'reduction_kwh'):.2f}; the others have {mean(others, 'baseline_kwh'):.2f} and {mean(others, 'reduction_kwh'):.2f}",
)
