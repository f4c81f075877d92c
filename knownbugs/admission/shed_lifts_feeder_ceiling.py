"""One transformer of a feeder of 1,000 homes is being shed for 40 minutes. A call with a rebound ceiling of 80% is made for 30
minutes that end as the shed does. Expected: it is refused, as it is with no shed, or else the feeder stays within 3 points
of that ceiling in recovery (H9). --control: no shed."""

from _adm import *

c = Cluster(speed=90)
f = Fleet(c, feeders=1, per_feeder=50, kva=75)
c.wait(5)
end = c.soon(40) if CONTROL else uniso(shed(c, "t0", 40)["end"])
e = c.call(end - 1800, 30, 0.6, rebound_ceiling_pct=80)
say(e["decision"], e["admitted_kw"], e.get("reason", ""))
if e["decision"] == "refused":
    verdict(False, "refused")
c.until(end + 47 * 60)
m0 = int(end // 60)


def mean(t, q):
    got = [x for m in range(q, q + 15) if (x := f.kw(t, m)) is not None]
    return sum(got) / len(got)


twin = lambda q: 800 + sum(d.twin_by_min.get(m, 0) for d in f.devs for m in range(q, q + 15)) / 250
peak = max(800 + normal_kw(f), *map(twin, range(m0 - 30, m0 + 31, 5)))
pct = [round(100 * sum(mean(t, q) for t in f.by_t) / peak) for q in range(m0, m0 + 31, 5)]
say("quarter-hour means after the cut, in % of the no-event peak:", pct)
verdict(max(pct) > 83, f"the feeder reached {max(pct)}% under a ceiling of 80%")
