#!/usr/bin/env python3
"""Delays of up to two minutes are normal. Five devices have a link that takes 100 s each way, so, as protocol.md has it, they know the time only
to within 200 s. They hold plans for a three-hour cut. In the cut their homes are excluded on medical grounds. Each way out that they are sent
must be adopted within three minutes, so they decline every one, and stay in the cut. Control: the link takes 20 s each way."""

from _homes import *

c = Cluster(servers=1, speed=60, shards=1)
f = Homes(c, feeders=1, per_feeder=2, kva=100)
c.wait(4)
start = c.soon(8)
c.call(start, 180, 1)
c.until(start + 60)
slow = sorted(f.devs, key=lambda d: -sum(at(d.plan["caps"], start // 60 + m) == 0 for m in range(20, 60)) if d.plan else 0)[:5]
for d in slow:
    d.delay = d.doubt = 20 if CONTROL else 100  # the true time may be later than an answer says by the way up
c.wait(4)
since = c.now()
for d in slow:
    c.ok("PUT", f"/v1/homes/{d.home}/medical", {})
c.wait(40)
stuck = [d for d in slow if d.held_off(since + 1200, since + 2400)]
sent = [p for d in slow for p in d.plans if p["got"] > since]
say("silent:", [bool(f.view(d).get("silent")) for d in slow], "outstanding:", c.ok("GET", "/v1/outstanding"), "alarms:", c.alarms())
verdict(
    stuck,
    f"{len(stuck)} of 5 medical homes were still held 20 to 40 minutes later, for {[d.held_off(since + 1200, since + 2400) for d in stuck]} minutes; "
    f"{sum(not p['adopted'] for p in sent)} of {len(sent)} plans came too late",
)
