#!/usr/bin/env python3
"""With a retention of one day, two peaks are called together: one at once, and one six days later. After four days, retention has erased the first.
A programme is then set for those days, and a statement is issued for the first two. Expected: it pays for the first peak, or is refused because retention
has erased part of its period, as it is with --control, which calls only the first peak."""

from _upkeep import *

c = Cluster(servers=1, shards=1, speed=120)
f = Devices(c, feeders=1, per_feeder=2, homes=10, kva=75)
f.weather(-8, ahead=200)
c.wait(6)
must(c.cli("settings", "--retention-days", "1", "--yes"))
start = c.soon(8)
c.ok(
    "POST",
    "/v1/series",
    dict(request_id=rid(), peaks=[dict(start=iso(start + days * 86400), duration_min=30, ask_kw_per_home=1) for days in ([0] if CONTROL else [0, 6])]),
)
c.until(start + 40 * 60)
earned = sum(r["reduction_kwh"] for r in get(c, "/v1/events/1/settlement"))
need(earned > 3, "the first peak earns something")
for hours in (30, 60, 90, 96, 102):
    skip(c, start + hours * 3600, f)
    if eventually(lambda: c.api("GET", "/v1/events/1")[0] == 404, 10):
        break
c.ok("PUT", "/v1/programmes/winter", {"from": "2027-01-18T00:00:00Z", "until": "2027-04-01T00:00:00Z", "currency": "USD", "rate_per_kwh": "1"})
time.sleep(5)
code, answer = c.api("POST", "/v1/statements", dict(programme="winter", until="2027-01-20T00:00:00Z"))
verdict(
    code == 200 and 1 not in answer["events"],
    f"the first peak earned {earned:.1f} kWh; issuing gives {code}: "
    + (f"{answer['amount']} USD for events {answer['events']}" if code == 200 else answer["message"]),
)
