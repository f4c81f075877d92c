#!/usr/bin/env python3
"""A season allows each home one event, which they had 16 days ago. The season's first day is mistyped, and put right five minutes later.
Expected: the homes are still at their limit. With --control the slip is in the rate."""

from _upkeep import *

c = Cluster(servers=1, shards=1, speed=120)
f = Devices(c, feeders=1, per_feeder=1, homes=15)
programme(c, max_events=1)


def used() -> int:
    return get(c, "/v1/homes/h0")["season"]["events"]


start: int = c.soon(25)
admitted(c, start, 40, 1)
c.until(start + 50 * 60)
skip(c, start + 27 * 3600, f)
c.wait(20)
skip(c, start + 16 * 86400, f)
f.weather(-8)
c.wait(70)
need(used() == 1, "the event counts")
must(c.cli("programme", "set", "winter", *(("--rate", "2") if CONTROL else ("--from", "2027-02-01"))))
c.wait(5)
must(c.cli("programme", "set", "winter", "--from", "2027-01-01", "--rate", "1"))
c.wait(5)
after: int = used()
start = c.soon(15)
kw: float = c.call(start, 40, 1)["admitted_kw"]
c.until(start + 20 * 60)
cut: int = sum(d.held_off(start, start + 1200) > 5 for d in f.devs)
verdict(after == 0 or cut > 0, f"h0 has now served {after} events; a second call is admitted {kw} kW, and cuts {cut} homes past their limit of one")
