"""A programme allows one event a day. Tomorrow morning's cut is booked on feeder f0, and then tomorrow evening's on the whole fleet, which gets only f1's homes.
The morning's cut is then put off by 15 minutes, and that amendment is admitted in full. No server or link fails.
Expected: f0's homes give what the amendment was promised. A refused amendment is right too, if they then give the old event's promise.
With --control there is no amendment."""

from _orders import *

c = Cluster(servers=1, shards=2, speed=360)
f = Homes(c, feeders=2, per_feeder=1, homes=20)
sure(
    c,
    "PUT",
    "/v1/programmes/winter",
    {"from": iso(START - 3600), "until": iso(START + 30 * 86400), "currency": "USD", "rate_per_kwh": "0.55", "max_events_per_day": 1},
)
c.wait(15)
start = c.soon(12 * 60)
e = call(c, start, 120, 0.6, scope=["f0"])
call(c, start + 13 * 3600, 120, 0.6)
if not CONTROL and (new := change(c, e, amend=dict(start=iso(start + 900))))["decision"] != "refused":
    e = new
a, b = uniso(e["call"]["start"]), uniso(e["end"])
c.until(b + 300)
given, held = f.cut_kw(a, b, f.on("f0")), sum(d.held_off(a, b) > 0 for d in f.on("f0"))
say(sure(c, "GET", f"/v1/events/{e['id']}")["event"].get("shortfall"))
verdict(
    given < e["admitted_kw"] / 2,
    f"event {e['id']} was {e['decision']} with {e['admitted_kw']:.1f} kW; {held} of its 20 homes were held, and they gave {given:.1f} kW",
)
