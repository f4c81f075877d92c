#!/usr/bin/env python3
"""In a deep cut and a freeze, an import tightens ten homes' comfort floor from 2.5 to 0.6 degrees below the setpoint.
Expected: the import is refused, the homes show as outstanding, or they stay above the new floor. --control has no freeze."""

from _homes import *

c = Cluster(servers=1, speed=60)
f = Homes(c, feeders=1)
c.wait(4)
start = c.soon(5)
c.call(start, 120, 1.5)
c.until(start + 300)
homes = sorted(f.devs, key=lambda d: -off(d, start, start + 10800))[:10]
if not CONTROL:
    freeze(c)
code, _ = c.upload("fleet", homes="home_id,floor_below_c\n" + "".join(f"{d.home},0.6\n" for d in homes))
c.wait(22)
left = owed(c)
f.coast(start + 6 * 3600)
coldest = min(d.coldest for d in homes)
verdict(
    code == 200 and coldest < 20.15 and not left,
    f"the floors in their plans are {[d.plan['floor'] / 100 for d in homes]}; the coldest falls to {coldest:.1f} degrees, against a floor of 20.4; outstanding {left}",
)
