#!/usr/bin/env python3
"""The homes of two transformers heat with 6 kW of strips alone (a lockout; the compressors are rated 3 kW), and report that.
In mid-cut each home of one is released, without force. Expected: those that do not fit get 409, and the load stays under the limit.
--control enrols the same equipment as 6 kW resistance heaters."""

from _homes import *

c = Cluster(servers=1, speed=90)
f = Homes(c, feeders=1, per_feeder=2, kva=102, other=0.5, history=False)
a = c.upload(
    "fleet?confirm=true",
    devices="device_id,kind,rated_kw,strips_kw\n" + "".join(f"{d.id},{'resistance,6,0' if CONTROL else 'heat_pump,3,6'}\n" for d in f.devs),
)
need(a[0] == 200, a)
for d in f.devs:
    d.needs, d.gives, d.calling, d.temp = 6000, 7.2, True, min(d.temp, 21.3)
c.wait(8)
for i, d in enumerate(f.devs):
    d.calling = i % 5 < 2  # each has shown its draw, and they cycle out of step from here
c.wait(15)
start = c.soon(5)
e = c.call(start, 90, 3, rebound_ceiling_pct=200)
need(e["admitted_kw"] > 0, "refused")
c.until(start + 2400)
t = c.now()
say(show(f.devs[0].plan))
codes = [c.api("POST", f"/v1/homes/{d.home}/release", dict(request_id=rid()))[0] for d in f.by_t["t0"]]
c.wait(10)
f.coast(t + 3600)
kw = f.peak("t0", t + 300, t + 3600)[0]
verdict(kw > 105, f"{codes.count(200) + codes.count(204)} of 20 releases accepted; the highest quarter hour is {kw} kW on a limit of 100")
