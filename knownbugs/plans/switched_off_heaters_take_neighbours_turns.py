#!/usr/bin/env python3
"""Three 55 kVA transformers with 20 homes each are cut for two hours. In mid-cut four heaters on each are switched off at the unit.
Their thermostats go on reporting. No freeze, and no fault of any server or link.
Expected: the other 48 homes, which now have more room, stay within 1.95 degrees of their setpoint, and recover in six hours.
--control switches none off."""

import _homes
from _homes import *

plain, dead = _homes.advance, set()


def advance(f, d, t):
    if d.id not in dead:
        return plain(f, d, t)
    d.mode, d.w = int(d.cap(int(t // 60)) != FREE), 0
    d.temp -= 0.1 * (d.temp - f.outdoor) * STEP / 3600 / 5
    return 0, 0


_homes.advance = advance
c = Cluster(servers=1, shards=1, speed=200)
f = Homes(c, feeders=1, per_feeder=3, kva=55)
c.wait(30)
start = c.soon(15)
need(c.call(start, 120, 1.5)["admitted_kw"] > 0, "the call was refused")
chosen = [d for ds in f.by_t.values() for d in ds[:4]]
c.until(start + 25 * 60)
if not CONTROL:
    dead.update(d.id for d in chosen)
for minute in range(120, 481, 40):
    c.until(start + minute * 60)
    m = start // 60 + minute
    given = sum(max(0, d.cap(k)) for d in chosen for k in range(m, m + 30)) / 30000 / 3
    most = max(w for d in chosen for _, w in (d.plan["caps"] if d.plan else []) + [(0, 0)])
    say(
        f"{hm(c.now())}: the four hold {given:.1f} kW of a transformer's turns, of up to {most} W; mean load {sum(f.kw(t, k) for t in f.by_t for k in range(m - 31, m - 1)) / 90:.0f} kW of 53.9;",
        c.alarms(),
    )
f.coast(start + 16 * 3600)
others = [d for d in f.devs if d not in chosen]
deep, slow = sum(d.coldest < 19.05 for d in others), sum(d.temps[start // 60 + 480] < 20 for d in others)
say("highest quarter hours", [f.peak(t, start, start + 16 * 3600)[0] for t in f.by_t])
verdict(
    deep > 2 or slow > 10,
    f"{deep} of 48 working homes fall over 1.95 degrees (to {min(d.coldest for d in others):.2f}); {slow} are over a degree down six hours after the cut",
)
