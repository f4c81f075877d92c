#!/usr/bin/env python3
"""A home that moves stays in its event's settlement. An event covers the whole fleet, and planning is then frozen. A transformer is enrolled on a new feeder,
and four homes are moved to it before the cut. They keep their plans. Expected: each has a row with credit. With --control there is no freeze."""

from _books import *

c = Servers()
f = Town(c, kva=100)
start, end = event(c, 15, notice=7)
movers = f.cut(start, 15)[:4]
if not CONTROL:
    need(c.cli("freeze", "--reason", "bad data")[0] == 0, "planning is frozen")
c.load(transformers="transformer_id,feeder,kva\nn0,new,100")
for d in movers:
    c.move(d.home, "n0")
c.until(end + 180)
rows = c.rows()
unpaid = [d.home for d in movers if d.held_off(start, end) == 15 and not rows.get(d.home, {}).get("reduction_kwh")]
verdict(
    unpaid,
    f"{len(unpaid)} of 4 homes that were held off for the whole cut have no credit; the event has {c.counts()['armed']} armed homes and {len(rows)} rows",
)
