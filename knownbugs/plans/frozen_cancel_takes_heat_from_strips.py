#!/usr/bin/env python3
"""Five homes heat with 6 kW of strips alone (the compressor is rated 3 kW), and the planner gives them 6 kW turns.
In mid-cut, new plans are frozen and the event is cancelled. Expected: every turn that they then have lets them heat.
--control enrols the same equipment as 6 kW resistance heaters."""

from _homes import *

c = Cluster(servers=1, speed=60)
f = Homes(c, feeders=1, kva=100)
homes = [f.by_t[t][3] for t in f.by_t]
a = c.upload(
    "fleet?confirm=true", devices="device_id,kind,rated_kw,strips_kw\n" + "".join(f"{d.id},{'resistance,6,0' if CONTROL else 'heat_pump,3,6'}\n" for d in homes)
)
need(a[0] == 200, a)
for d in homes:
    d.needs, d.gives, d.temp, d.twin = 6000, 6.0, 20.4, 20.4
c.wait(12)
start = c.soon(5)
e = c.call(start, 120, 1.5)
c.until(start + 1800)
freeze(c)
t = c.now()
heat = lambda: {d.home: 480 - off(d, t, t + 8 * 3600) for d in homes}
before = heat()
change(c, e["id"], cancel=True)
c.wait(10)
say(show(homes[-1].plan))
useless = {d.home: sum(0 < d.cap(m) < d.needs for m in range(int(t // 60), int(t // 60) + 480)) for d in homes}
left = owed(c)
f.coast(t + 8 * 3600)
say(
    "minutes of the next eight hours in which they can heat: before the cancel",
    before,
    "and after",
    heat(),
    "; coldest",
    round(min(d.coldest for d in homes), 1),
)
verdict(any(useless.values()), f"minutes of turns that are too small to run anything: {useless}; outstanding {left}")
