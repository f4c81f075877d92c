#!/usr/bin/env python3
"""Meters report every minute. A transformer's ledger is read, its owner is killed, and the same span is read again. This is done twice.
Expected: at most seven minutes are lost, and they are listed as not_kept. The control kills nobody."""

from rig import *
from _requests import *

c = Cluster(speed=60)
f = Fleet(c, feeders=1, per_feeder=1, homes=5)
worst = 0
for until in (28, 57):
    c.until(START + 60 * until)
    owner = c.layout()[1]["f0"]
    f.meter_on = other = next(n for n in c.names if n != owner)
    c.wait(1)
    path = f"/v1/transformers/t0/ledger?from={iso(c.soon(-20))}&until={iso(c.soon(0))}"

    def metered(ledger):
        return {m["at"] for m in ledger["minutes"] if m.get("meter_kw") is not None}

    before = metered(c.ok("GET", path, on=other))
    if not CONTROL:
        c.kill(owner)
        c.start(owner)
        c.ready()
    c.wait(20)
    after = c.ok("GET", path, on=other)
    gaps = after.get("not_kept") or []
    lost = sorted(m for m in before - metered(after) if not any(g["from"] <= m < g["until"] for g in gaps))
    worst = max(worst, len(lost))
    say(f"{len(before)} metered minutes; lost and not listed: {len(lost)}", lost[:1], lost[-1:], "not_kept", gaps)
sys.exit(worst > 0)
