"""One file gives the meters' delivered and received readings, and the next the net ones. Then the delivered ones are sent again. All agree.
Expected (house-meters.md): readings may come "in any order, in any batches, or twice". With --control there is no net file."""

from _meters import *

c = Cluster(servers=1, shards=1, speed=60)
c.ok("POST", "/v1/feeds/weather", [{"zone": "default", "points": [{"at": iso(START + h * 3600), "outdoor_c": -8} for h in range(-200, 72)]}])
assert c.upload("fleet", transformers="transformer_id,feeder,kva,other_homes\nt0,f0,50,8")[0] == 200
exports = [(*r[:3], "received", r[4]) for r in readings("t0")]
nets = [(*r[:3], "net", round(r[3] - r[4], 3)) for r in readings("t0")]
delivered = [(*r[:3], "delivered", r[3]) for r in readings("t0")]
for rows in [delivered + exports, delivered] if CONTROL else [delivered + exports, nets, delivered]:
    answer = c.upload("house-meters", house_meters=table("meter_id,transformer_id,interval_end,direction,kwh", rows))
    assert answer[0] == 200, answer
c.go()
c.wait(4)
load = c.ok("GET", "/v1/transformers")[0]["load_kw"]
verdict(abs(load - 4.7) > 1, f"a load of 4.7 kW is put at {load:.1f}")
