#!/usr/bin/env python3
"""Five homes heat with 6 kW of strips alone (emergency heat; the compressor is rated 3 kW). The planner gives them 6 kW turns.
Half an hour into a cut they are marked medical. Expected: within ten minutes they can heat.
--control has those homes on their compressors."""

from _homes import *

c = Cluster(servers=1, speed=60)
f = Homes(c, feeders=1, kva=100)
homes = [f.by_t[t][3] for t in f.by_t]
a = c.upload("fleet", devices="device_id,strips_kw\n" + "".join(f"{d.id},6\n" for d in homes))
need(a[0] == 200, a)
for d in homes:
    if not CONTROL:
        d.needs, d.gives = 6000, 6.0
    d.temp = d.twin = 20.4
c.wait(12)
start = c.soon(5)
c.call(start, 120, 1.5)
c.until(start + 1800)
homes = [d for d in homes if off(d, c.now(), c.now() + 1200)]
need(homes, "none of them is held")
say("before:", show(homes[0].plan))
for d in homes:
    c.ok("PUT", f"/v1/homes/{d.home}/medical", {})
t = c.now()
c.wait(10)
left = owed(c)
say("after: ", show(homes[0].plan))
f.coast(t + 4 * 3600)
dark = {d.home: d.held_off(t + 600, t + 4 * 3600) for d in homes}
say("coldest", {d.home: round(d.coldest, 1) for d in homes})
verdict(max(dark.values()) > 10, f"minutes in which a medical home can run nothing, from ten minutes after the change: {dark}; outstanding {left}")
