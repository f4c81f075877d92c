#!/usr/bin/env python3
"""A file gives every meter's Net kWh. One home with panels is then sent again, with kWh Delivered and kWh Received.
Expected (house-meters.md): exports are never taken off a net reading, and readings may be sent twice. With --control the second file comes first."""

from _meters import *

c = Cluster(servers=1, shards=1, speed=60)
c.ok("POST", "/v1/feeds/weather", [{"zone": "default", "points": [{"at": iso(START + h * 3600), "outdoor_c": -8} for h in range(-200, 72)]}])
assert c.upload("fleet", transformers="transformer_id,feeder,kva,other_homes\nt0,f0,50,8")[0] == 200
lead = "meter_id,transformer_id,interval_end,"
files = [
    table(lead + "Net kWh", [(*r[:3], round(r[3] - r[4], 3)) for r in readings("t0")]),
    table(lead + "kWh Delivered,kWh Received", [r for r in readings("t0") if int(r[0][-1]) < 1]),
]
for text in reversed(files) if CONTROL else files:
    answer = c.upload("house-meters", house_meters=text)
    assert answer[0] == 200, answer
c.go()
c.wait(4)
load = c.ok("GET", "/v1/transformers")[0]["load_kw"]
verdict(abs(load - 4.7) > 1, f"a load of 4.7 kW is put at {load:.1f}")
