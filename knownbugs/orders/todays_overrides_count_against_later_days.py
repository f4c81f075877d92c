"""A cut is booked for two days ahead. During one today, two thirds of the residents override, and each override ends tonight. The same cut is then called for three days ahead.
No server or link fails.
Expected: an override ends with its plan, so the new call passes a minimum of half its ask, and the booked cut is not said to have lost half of its promise.
With --control nobody overrides."""

from _orders import *

c = Cluster(servers=1, speed=60)
f = Homes(c, feeders=1, per_feeder=3, homes=12, kva=100)
c.wait(5)
start = c.soon(8)
call(c, start, 40, 3)
booked = call(c, start + 2 * 86400, 60, 0.8)
c.until(start + 3 * 60)
for d in [] if CONTROL else f.devs[::3] + f.devs[1::3]:
    f.override(d)
c.wait(6)
assert all(d.until * 60 < start + 86400 for d in f.devs)
e = sure(c, "POST", "/v1/events", dict(request_id=rid(), start=iso(start + 68 * 3600), duration_min=60, ask_kw_per_home=0.8, min_kw_per_home=0.4))
say(e.get("reason"))
c.wait(6)
booked = sure(c, "GET", f"/v1/events/{booked['id']}")["event"]
say(booked.get("shortfall"))
verdict(
    e["decision"] == "refused" or booked["expected_kw"] < booked["admitted_kw"] / 2,
    f"{sum(bool(d.until) for d in f.devs)} of 36 homes overrode today; the call for {e['asked_kw']:.1f} kW was {e['decision']} with {e['admitted_kw']:.1f}; the booked cut expects {booked['expected_kw']:.1f} of its {booked['admitted_kw']:.1f} kW",
)
