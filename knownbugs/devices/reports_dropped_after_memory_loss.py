#!/usr/bin/env python3
"""In a cut, a held device loses its memory, says so in `fault`, and heats. Its sequence starts again, as that of package device does.
Five minutes later its home's view should show what it reports: that it draws power and is under no plan. Control: it reboots with its memory."""

from _homes import *

c = Cluster(servers=1, speed=30, shards=1)
f = Homes(c, feeders=1, per_feeder=2)
c.wait(3)
start = c.soon(5)
c.call(start, 60, 1.3)
c.until(start + 180)
m = start // 60
d = next(d for d in f.devs if d.plan and all(d.cap(m + i) == 0 for i in range(12)))


def reboot():
    if not CONTROL:
        f.wipe(d)
        d.fault = 2
    d.booted, d.seq, d.temp = c.now(), 0 if d.fault else d.seq + 1000, 19.5


d.seq += 100000
c.wait(1)
f.do(reboot)
c.wait(5)
v = f.view(d)
say({k: v.get(k) for k in ("last_report", "silent", "mode", "power_kw", "indoor_c", "held", "summary")}, "now", iso(c.now()), c.alarms())
verdict(
    v["power_kw"] != d.w / 1000 or c.now() - uniso(v["last_report"]) > 150,
    f"it has reported {d.w / 1000} kW every 10 s; the view says {v['power_kw']} kW, last heard {(c.now() - uniso(v['last_report'])) / 60:.0f} minutes ago",
)
