"""Half the homes have opted out from 13 hours ahead. Tonight's event has all homes, whose claim ends long before that. A call for
11 hours ahead, which the other half can give alone, is then made. Expected: it gets about what it would with no event
tonight (C10). --control: the opt-outs begin two days ahead."""

from _adm import *

c = Cluster(speed=30)
f = Fleet(c, feeders=1, per_feeder=10, kva=75)
c.wait(4)
tonight, later = c.soon(15), c.soon(11 * 60)
away = later + (48 if CONTROL else 2) * 3600
for d in f.devs[::2]:
    c.ok("PUT", f"/v1/homes/{d.home}/opt-out", {"from": iso(away), "until": iso(away + 86400)})
alone = preview(c, later, 60, 0.2)["firm_kw"]
a = c.call(tonight, 30, 0.9)
c.wait(1)
b = c.call(later, 60, 0.2)
say("tonight", a["decision"], a["admitted_kw"], "; later", b["decision"], b.get("reason", ""))
verdict(b["admitted_kw"] < 0.5 * alone, f"the later call got {b['admitted_kw']:.0f} kW; by itself it would have had {alone:.0f}")
