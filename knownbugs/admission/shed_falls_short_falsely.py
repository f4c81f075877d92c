"""On each of six feeders one transformer of six is shed, and new plans are then frozen. The plans go on, so each shed gives what it
gave. Expected: no shed shows a shortfall, or raises event_short, while it gives more than it was admitted with (C13).
--control: each shed transformer is alone on its feeder."""

from _adm import *

per = 1 if CONTROL else 6
c = Cluster(speed=60)
f = Fleet(c, feeders=6, per_feeder=per)
c.wait(4)
sheds = {t: shed(c, t, 60) for t in (f"t{i * per}" for i in range(6))}
c.wait(5)
seen = {}
look = lambda: {e["shed"]: e["shortfall"] for e in c.ok("GET", "/v1/events") if e.get("shortfall")}
say("short before the freeze:", sorted(look()))
c.cli("freeze", "--reason", "test")
for _ in range(8):
    c.wait(4)
    seen.update(look())
say("alarms", c.alarms())
c.wait(25)
false = 0
for t, short in seen.items():
    m0 = int(uniso(sheds[t]["call"]["start"]) // 60)
    kw = lambda q: [x for m in range(q, q + 15) if (x := f.kw(t, m)) is not None]
    worst = min(normal_kw(f, f.by_t[t]) + 16 - sum(kw(q)) / len(kw(q)) for q in range(m0 + 3, m0 + 45))
    say(t, short["reason"], f"Its worst quarter hour gave {worst:.1f}.")
    false += worst > short["admitted_kw"]
verdict(false, f"{false} of 6 sheds were shown as short, and kept their promise")
