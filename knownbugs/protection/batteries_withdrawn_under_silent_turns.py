"""On four tight protected transformers, batteries supply their homes through the evening peak, and heaters' turns use that room.
At 16:20 the thermostats, which speak version 1, lose their links, and go on with their turns. The batteries stay in touch.
Expected: what has been granted to silent devices stays within the headroom, and losing contact overloads nothing (ledger.md).
With --control the batteries lose their links too, so that every device follows the plan that it has."""

from _prot import *

c = Cluster(servers=1, shards=1, speed=75)
f = Grid(c, [(f"f{i}", 48, 20) for i in range(4)], outdoor=flat(-12.0), other=lambda t: evening(0.6, 1.1)(t + 2 * 3600), batteries=8, v1=1.0)
for x in sum(f.batteries.values(), []):
    x.abilities = PICKS_UP
f.wait(8)
protect(c)
a, b = START + 80 * 60, START + 195 * 60
f.until(a)
batteries = sum(f.batteries.values(), [])
need(sum(x.w for x in batteries) < -30000, "batteries supply little")
planned = lambda x, p: sum(max(0, at(p["discharge"], m)) for m in range(a // 60, b // 60)) / 60000
before = {x.id: planned(x, x.plan) if x.plan else 0 for x in batteries}
out = {x.id: x.out for x in batteries}
for d in f.devs + batteries * CONTROL:
    d.offline = True
f.until(b)
over = {t: [kw for kw in f.quarters([t], a, b).values() if kw > 50] for t in f.by_t}
worst = max(over, key=lambda t: len(over[t]))
own = f.batteries[worst]
verdict(
    len(over[worst]) > 2,
    f"{sum(map(bool, over.values()))} of 4 transformers passed their 48 kW by over 2; {worst} did for {15 * len(over[worst])} minutes, at up to {max(over[worst], default=0):.0f} kW; "
    f"its batteries had been planned to supply {sum(before[x.id] for x in own):.0f} kWh, supplied {sum(x.out - out[x.id] for x in own) / 1000:.0f}, and have {sum(x.stored - 2000 for x in own) / 1000:.0f} to spare",
)
