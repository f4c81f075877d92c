#!/usr/bin/env python3
"""In a cut the power fails for 30 minutes, and there are no meters. The devices start with no clock, and send their power-cut notes with no end, as
package device does if the dispatcher cannot tell it the time at once, or if it reboots again first. Their uptime still says when the power came back.
The baseline must be zero in a power cut. Control: the notes have their end."""

from _homes import *

c = Cluster(servers=1, speed=60, shards=1)
f = Homes(c, feeders=1, per_feeder=3)
f.meter = lambda row: None
c.wait(4)
start = c.soon(6)
c.call(start, 60, 1)
a, b = start + 8 * 60, start + 38 * 60
c.until(a)
for d in f.devs:
    d.dark = d.offline = True
c.until(b)


def back():
    for d in f.devs:
        f.note(d, POWER_CUT, a, b // 60 if CONTROL else 0)
        d.dark, d.offline, d.booted = False, False, b


f.do(back)
c.wait(10)
assert all(d.recorded == 1 for d in f.devs)
dark = [p for p in c.ok("GET", "/v1/events/1/reduction")["points"] if a + 120 <= uniso(p["at"]) < b - 120]
baseline, reduction = (sum(p[k] for p in dark) / len(dark) / len(f.devs) for k in ("baseline_kw", "reduction_kw"))
say([line["text"] for line in c.ok("GET", "/v1/homes/h0/story")["lines"] if "power cut" in line["text"]])
verdict(baseline > 0.2, f"while the power was off the report has a baseline of {baseline:.2f} and a reduction of {reduction:.2f} kW a home")
