"""A feeder with three roomy transformers has a rating that its load passes. One of them came from another feeder, by an import. An order protects that one alone.
Expected: homes take turns for a rating only while an order covers the whole feeder (limits.md), so nobody is held.
With --control the transformer has always been on the feeder."""

from _prot import *

c = Cluster(servers=1, shards=2, speed=120)
f = Grid(c, [("f0", 100, 20), ("f0", 100, 20), ("f0" if CONTROL else "f1", 100, 20), ("f1", 100, 20)])
f.wait(5)
f.send("fleet?confirm=true", transformers="transformer_id,feeder\nt2,f0")
insist(c, "POST", "/v1/ratings", dict(feeders=[dict(name="f0", limit_kw=115)]))
protect(c, scope=["t2"])
given = c.now()
f.wait(150)
homes = f.by_t["t2"]
off = [d.count(d.off_min, given, c.now()) for d in homes]
verdict(
    any(off),
    f"{sum(map(bool, off))} of 20 homes on a 100 kW transformer that carries {max(f.quarters(['t2'], given, c.now(), True).values()):.0f} kW at most took turns, "
    f"and were kept from heating for up to {max(off)} minutes of 150; the coldest is at {min(d.temp for d in homes):.1f} °C",
)
