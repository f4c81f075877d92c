#!/usr/bin/env python3
"""A home is marked medical in mid-cut. Its next plan has one turn and then ends. Expected: that plan withholds no heat
if the device loses its clock either, as in a reboot with no link. --control releases the home instead."""

from _homes import *

c = Cluster(servers=1, speed=60)
f = Homes(c, feeders=1, kva=80)
c.wait(4)
start = c.soon(4)
c.call(start, 180, 1.0)
c.until(start + 900)
d = max(f.by_t["t0"], key=lambda d: d.plan["fallback"][0] if off(d, c.now(), c.now() + 600) else 0)
had = d.held
c.ok("POST", f"/v1/homes/{d.home}/release", dict(request_id=rid())) if CONTROL else c.ok("PUT", f"/v1/homes/{d.home}/medical", {})
c.wait(6)
need(d.held > had, "no new plan")
wait, on, period, until = d.plan["fallback"]
say(show(d.plan))
verdict(
    end_of(d.plan) * 60 > c.now() and until > 0 and (wait > 5 or on < period),
    f"with no clock it would hold for {wait} minutes, and then heat for {on} in every {period}, for {until} minutes; outstanding {owed(c)}",
)
