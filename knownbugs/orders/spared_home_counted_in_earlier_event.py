"""A programme allows two events a day. A small cut takes only some of 36 homes. Once it is over, a second is called, which takes all. After that, a third is called for the evening.
No server or link fails.
Expected: a home that had no plan during the first cut has used one event, so it can take part in the third and earn from it.
With --control there is no first cut."""

from _orders import *

c = Cluster(servers=1, speed=150)
f = Homes(c, feeders=1, per_feeder=3, homes=12, kva=40)
c.wait(8)
sure(
    c,
    "PUT",
    "/v1/programmes/winter",
    {"from": iso(START - 3600), "until": iso(START + 30 * 86400), "currency": "USD", "rate_per_kwh": "0.55", "max_events_per_day": 2},
)
start = c.soon(15)
if not CONTROL:
    call(c, start, 20, 0.15)
c.until(start + 22 * 60)
spared = [h for h, d in f.home.items() if not d.plans]
if len(spared) < 6:
    raise RuntimeError("the first cut took nearly all homes")
call(c, start + 40 * 60, 60, 0.8)
c.until(start + 200 * 60)
twice = [h for h in spared if sure(c, "GET", f"/v1/homes/{h}")["season"]["events"] > 1]
third = sure(c, "POST", "/v1/events", dict(request_id=rid(), start=iso(START + 8 * 3600), duration_min=50, ask_kw_per_home=0.3))
say(third.get("reason"))
verdict(
    twice,
    f"{len(twice)} of the {len(spared)} homes that served one event are counted for two; the third call, for {third['asked_kw']:.1f} kW, was {third['decision']} with {third['admitted_kw']:.1f}",
)
