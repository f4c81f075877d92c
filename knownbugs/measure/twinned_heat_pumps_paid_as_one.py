#!/usr/bin/env python3
"""16 of 64 homes have two heat pumps on one thermostat, so both switch together. Each has its own meter, and the two agree within 2%.
The transformer's meter shows both drawing.
Expected: those homes are credited with about what they gave, within 20%. With --control each unit has its own thermostat."""

from _street import *

SECONDS = [n for n in range(1, 80, 2) if n % 20 < 8]
odd = lambda d: number(d) % 20 < 8


def edit(what, tables):
    if what == "fleet":
        pair_up(tables, SECONDS)
    elif not CONTROL:
        rows = [line.split(",") for line in tables["device_history"].split("\n")]
        first = {(r[0], r[1]): r for r in rows}
        more = collections.Counter()
        for r in rows[1:]:
            n = int(r[0][1:-5])
            if n in SECONDS:
                mate = first[f"h{n - 1}-heat", r[1]]
                more[f"t{n // 20}", r[1]] += float(mate[2]) - float(r[2])
                r[2:] = f"{float(mate[2]) * 0.98:.3f}", mate[3]
        meters = [line.split(",") for line in tables["meter_history"].split("\n")]
        for r in meters[1:]:
            r[2] = f"{float(r[2]) + more[r[0], r[1]]:.3f}"
        tables.update(device_history="\n".join(map(",".join, rows)), meter_history="\n".join(map(",".join, meters)))


def prepare(f):
    for n in [] if CONTROL else SECONDS:
        for key in "temp", "twin", "calling", "twin_on":
            setattr(f.devs[n], key, getattr(f.devs[n - 1], key))


def mangle(f, d, report):
    if odd(d):
        gain = 0.99 if number(d) % 2 else 1.01
        report.update(power=int(report["power"] * gain), drawn=int(report["drawn"] * gain))


c, f = street(60, edit, prepare, mangle)
a, b = cut(c, 40, 120)
c.until(b + 600)
credit, gave = paid(c, f, list(filter(odd, f.devs)), a, b)
verdict(abs(credit - gave) > 0.2 * gave, f"they gave {gave:.1f} kWh and are credited {credit:.1f}; doubts: {doubts(c)}")
