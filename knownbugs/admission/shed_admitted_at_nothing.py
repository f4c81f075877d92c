"""Ten transformers are each shed for 150 minutes. Expected: no shed is answered as "admitted" with under 2 kW while its meter
is at least 15 kW under normal in every quarter hour (C15). --control: the sheds last 20 minutes."""

from _adm import *

c = Cluster(speed=180)
f = Fleet(c, feeders=10, per_feeder=1)
c.wait(12)
minutes = 20 if CONTROL else 150
sheds = {t: shed(c, t, minutes) for t in f.by_t}
c.wait(minutes + 4)
bad = 0
for t, e in sheds.items():
    m0 = int(uniso(e["call"]["start"]) // 60)
    kw = lambda q: [x for m in range(q, q + 15) if (x := f.kw(t, m)) is not None]
    worst = min(normal_kw(f, f.by_t[t]) + 16 - sum(kw(q)) / len(kw(q)) for q in range(m0 + 3, m0 + minutes - 14))
    say(t, e["decision"], e["admitted_kw"], "kW; the worst quarter hour gave", round(worst, 1))
    bad += e["decision"] == "admitted" and e["admitted_kw"] < 2 and worst > 15
verdict(bad, f"{bad} of 10 sheds were admitted at next to nothing and gave over 15 kW")
