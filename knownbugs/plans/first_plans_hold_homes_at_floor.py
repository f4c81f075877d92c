#!/usr/bin/env python3
"""Ten 50 kVA transformers with 20 homes each are called for three hours. Every device stores its first plan, and then loses its link.
Expected: a cut is admitted, no home falls to its comfort floor, and at most one transformer carries more than any does with no event.
--control loses the links only twelve minutes later, after the second round of plans."""

from _homes import *

c = Cluster(servers=1, speed=30)
f = Homes(c, feeders=1, per_feeder=10, kva=50)
c.wait(3)
for d in f.devs:
    d.one_plan = not CONTROL
start = c.soon(10)
admitted = c.call(start, 180, 1.5)["admitted_kw"]
say("admitted", admitted, "kW")
c.wait(12 if CONTROL else 2)
end = start + 22 * 3600
f.coast(end)


def longest(d):
    best = run = 0
    for m in range(start // 60, end // 60):
        run = (run + 1) * (m in d.off_min)
        best = max(best, run)
    return best


worst = max(f.devs, key=longest)
say(f"{worst.home} is held off for {longest(worst)} minutes on end:", show(worst.plan))
over = {t: f.over(t, start, end, 49) for t in f.by_t if f.peak(t, start, end, twin=True)[0] <= 49}
say(
    "minutes over the limit of 49 kW, where the same houses never pass it with no event:",
    over,
    "; highest quarter hours",
    [f.peak(t, start, end)[0] for t in over],
)
usual = max(49, *(f.peak(t, start, end, twin=True)[0] for t in f.by_t))  # the ten are alike, so each twin shows what chance can do to any
added = sum(f.peak(t, start, end)[0] > usual for t in f.by_t)
n = sum(bool(d.floor_min) for d in f.devs)
verdict(
    n > 2 or added > 1 or admitted <= 0,
    f"{added} of 10 transformers get added overload; {n} of 200 homes fall to their floor, 2.5 degrees down, and run there unbooked for {sum(len(d.floor_min) for d in f.devs)} minutes in all",
)
