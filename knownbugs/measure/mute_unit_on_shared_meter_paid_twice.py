#!/usr/bin/env python3
"""A quarter of the homes have two indoor units, each enrolled with the outdoor unit's 6 kW. One reports the whole meter, and the other nothing.
There is no history, and a cut comes an hour after they join.
Expected (data-quality.md): their rows are corrected once the shared meter is found. With --control both units report the meter."""

from typing import Any

from _public import *

SEED = int(sys.argv[sys.argv.index("--seed") + 1]) if "--seed" in sys.argv else 1
c = Cluster(servers=1, speed=90)
upload, go = c.upload, c.go


def number(d: Dev) -> int:
    return int(d.id[1:].split("-")[0])


def pay(devs: list[Dev]) -> tuple[float, float]:
    """The kWh that these devices' homes are credited with, and those that they gave against twins with no plan."""
    homes = {d.home for d in devs}
    return sum(r["reduction_kwh"] for r in c.ok("GET", "/v1/events/1/settlement") if r["home"] in homes), f.cut_kw(start, end, devs) * (end - start) / 3600


def paired(what: str, **tables: str) -> Any:
    for n in range(80):
        if what == "fleet" and n % 20 < 8:
            tables["devices"] = tables["devices"].replace(f"h{n}-heat,h{n},heat_pump,3", f"h{n}-heat,h{n & ~1},heat_pump,6")
            if n % 2:
                tables["homes"] = tables["homes"].replace(f"\nh{n},t{n // 20},no", "")
    return upload(what, **tables)


def mangle(d: Dev, r: dict[str, int]) -> None:
    d.reported -= 1.15 * c.speed - 19  # a report every 20 s
    if number(d) % 20 < 8:
        other = f.devs[number(d) ^ 1]
        r["power"], r["drawn"] = (0, 0) if number(d) % 2 and not CONTROL else (d.w + other.w, int(d.wh + other.wh))


c.upload, c.go = paired, lambda: None
f = Fleet(c, feeders=1, per_feeder=4, history=False, seed=SEED)
for d in f.devs:
    d.mangle = mangle
go()
start = START + 60 * (int(sys.argv[sys.argv.index("--after") + 1]) if "--after" in sys.argv else 60)
end = start + 90 * 60
c.until(start - 600)
assert c.call(start, 90, 3)["decision"] != "refused"
c.until(end + (13 * 3600 if "--final" in sys.argv else 130 * 60))
reasons = [s["reason"] for s in c.ok("GET", "/v1/quality?limit=500")["sources"] or []]
say({r: reasons.count(r) for r in set(reasons)}, c.ok("GET", "/v1/events/1/settlement")[0])
assert reasons.count("shared_meter") >= 26, "too few were found to judge the correction"
credit, gave = pay([d for d in f.devs if number(d) % 20 < 8])
verdict(credit > 1.3 * gave, f"the homes with shared meters gave {gave:.1f} kWh and are credited {credit:.1f}")
