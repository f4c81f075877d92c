#!/usr/bin/env python3
"""Ten minutes after a two-hour cut, the power flickers for a minute. Thermostats keep their call through it, and every device comes back.
Expected: the recovery stays near the peak of twins that had the same flicker and no event. With --control there is no flicker."""

from _prot import *

c = Cluster(servers=1, shards=1, speed=90)
f = Grid(c, [("f0", 75, 20)] * 42)
f.wait(150)
start = c.soon(15)
need(c.call(start, 120, 1.2)["decision"] != "refused", "the call is refused")
f.until(start + 130 * 60)
if not CONTROL:
    f.cut_power()
f.wait(1)
f.restore_power()
f.until(start + 241 * 60)
load, twin = (f.quarters(list(f.load), start - 3600, f.stepped, x) for x in (False, True))
say([(hm(q), round(load[q]), round(twin[q])) for q in load if q >= start + 7200])
peak = max(twin.values())
over = sum(kw > 1.03 * peak + 6 for kw in load.values())
verdict(
    max(load.values()) > 1.12 * peak,
    f"the feeder reached {max(load.values()) / peak:.0%} of its twins' {peak:.0f} kW, and was over the allowance in {over} quarter hours",
)
