#!/usr/bin/env python3
"""An event on 45 kVA transformers of 13 homes is cancelled 12 minutes before its start. No fault, and every device is in touch.
Expected: no home is held off for a quarter of an hour of the cancelled cut. The control has 60 kVA transformers."""

from _ops import *

c = Cluster(servers=1, shards=1, speed=60)
f = Returning(c, feeders=1, per_feeder=3, homes=13, kva=60 if CONTROL else 45)
c.wait(4)
start = c.soon(28)
assert c.call(start, 60, 1)["admitted_kw"]
c.until(start - 12 * 60)
assert change(c, 1, cancel=True)[0] == 200
c.until(start + 32 * 60)
held = {d.home: d.held_off(start, start + 1800) for d in f.devs if d.held_off(start, start + 1800)}
faulty = max(held.values(), default=0) >= 15
say(
    "FAULT:" if faulty else "ok:",
    "minutes held off in the cancelled cut:",
    held,
    "; highest load, kW:",
    [round(max(f.kw(t, start // 60 + m) or 0 for m in range(30))) for t in f.load],
    "; alarms",
    c.alarms(),
)
sys.exit(faulty)
