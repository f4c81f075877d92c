#!/usr/bin/env python3
"""In mid-cut five homes are released, and their thermostats are then replaced. Expected: a released home gets no plan until its old ones would have ended.
--control keeps the thermostats."""

from _homes import *

c = Cluster(servers=1, speed=60)
f = Homes(c, feeders=1, kva=80)
c.wait(4)
start = c.soon(4)
c.call(start, 180, 1.2)
c.until(start + 300)
homes = [ds[2] for ds in f.by_t.values()]
for d in homes:
    c.ok("POST", f"/v1/homes/{d.home}/release", dict(request_id=rid(), reason="newborn"))
c.wait(2)
t = c.now()
if not CONTROL:
    for d in homes:
        d.offline = True
    a = c.upload("fleet", devices="device_id,home_id,kind,rated_kw,replaces\n" + "".join(f"{d.home}-new,{d.home},heat_pump,3,{d.id}\n" for d in homes))
    need(a[0] == 200, a)
    homes = [f.add(d.home + "-new", d.home, d) for d in homes]
c.wait(25)
say(show(homes[0].plan))
held = {d.home: d.held_off(t, c.now()) + off(d, c.now(), start + 3 * 3600) for d in homes}
verdict(any(held.values()), f"minutes for which released homes are held off in the rest of the cut: {held}; outstanding {owed(c)}")
