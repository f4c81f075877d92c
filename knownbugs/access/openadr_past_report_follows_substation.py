#!/usr/bin/env python3
"""An OpenADR event cuts the substation mill (f0 and f1), and asks for its report. After the cut, f1 is switched to another substation.
Expected: the report still gives what the event's target delivered. With --control f1 only gets another rating."""

from _access import *


def rate(feeder: str, substation: str, kw: int) -> None:
    code, text = c.cli("rating", "feeder", feeder, "--limit-kw", str(kw), "--substation", substation, "--yes")
    assert code == 0, text


def saved() -> float:
    rows = c.ok("GET", f"{ADR}/reports/{e['id']}")["resources"][0]["intervals"]
    return -sum(
        p["values"][0] for i in rows if start <= uniso(i["intervalPeriod"]["start"]) < start + 1200 for p in i["payloads"] if p["type"] == "DELTA_USAGE"
    )


c = Cluster(servers=1, shards=1, speed=60)
f = Fleet(c, feeders=2, per_feeder=2, kva=100)
heard(c, f)
rate("f0", "mill", 900)
rate("f1", "mill", 900)
start = c.soon(10)
e = create(
    c, cut_event(program(c), start, 20, level=2, targets=["mill"], reportDescriptors=[dict(payloadType="DELTA_USAGE", targets=["mill"], aggregate=True)])
)
c.until(start + 30 * 60)
before = saved()
assert before > 5, before
rate("f1", "mill" if CONTROL else "dock", 950)
after = saved()
verdict(abs(after - before) > 0.15 * before, f"AGGREGATED_REPORT gave {before:.1f} kWh for the finished cut, and now gives {after:.1f}")
