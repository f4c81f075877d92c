#!/usr/bin/env python3
"""Yesterday's file adds a home and a battery, and its last byte is slow. Today's file lists both as removed, and is confirmed. Then yesterday's ends.
Expected: 409 or 503, since another import has listed its rows meanwhile, and neither is enrolled. With --control yesterday's ends first."""

from _ops import *

c = Cluster(speed=1)
small(c)
file = lambda status: (
    "POST",
    f"/v1/imports/fleet?request_id={rid()}",
    form(
        homes=f"home_id,transformer_id,medical,status\nnew,t0,no,{status}",
        devices=f"device_id,home_id,kind,rated_kw,capacity_kwh,status\nnew-heat,new,heat_pump,3,,{status}\nh0-bat,h0,battery,3,10,{status}",
    ),
)
slow = Slow(c, *file("active"), ctype=FORM)
if CONTROL:
    late = slow.finish()
today = c.ok(*file("removed"), on="b", ctype=FORM)
if not CONTROL:
    late = slow.finish()
code, home = c.api("GET", "/v1/homes/new")
enrolled = code == 200 and not home.get("unenrolled")
devices = [d["id"] for d in c.ok("GET", "/v1/homes/h0")["devices"]]
say("today:", today["homes"], "; the older import got", late[0], "; the home is enrolled:", enrolled, "; devices of h0:", devices)
sys.exit(enrolled or "h0-bat" in devices)
