"""Forty homes are protected until two hours before a cut. Five minutes before the order runs out, the power goes for one minute.
Every device stays in touch. Expected (P12, C13): plans take over from the pickup schedules, and the cut is delivered.
With --control the order has no end."""

from _prot import *

c = Cluster(servers=1, shards=1, speed=200)
f = Grid(c, [("f0", 60, 20)] * 2)
f.wait(5)
start = c.soon(180)
need(c.cli("protect", "--yes", *([] if CONTROL else ["--for", "1h"]))[0] == 0, "the order")
await_(c, f.armed, 30, "every home has a schedule")
f.wait(5)
admitted = c.call(start, 60, 1.0)["admitted_kw"]
need(admitted > 25, "the call got too little")
f.until(start - 125 * 60)
f.cut_power()
f.wait(1)
f.restore_power()
f.until(start)
picking = sum(bool(d.pickup) for d in f.devs)
f.until(start + 3600)
given = sum(f.twin_load[t][m] - f.load[t][m] for t in f.by_t for m in range(start // 60, start // 60 + 60)) / 60
verdict(given < admitted / 2, f"{given:.1f} of {admitted:.1f} kW was given; {picking} of 40 homes followed their schedules as the cut began; alarms {c.alarms()}")
