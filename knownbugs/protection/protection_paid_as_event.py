"""Two like feeders of 240 homes each have an order that holds them under 400 kW from 15:30 to 17:30, where they would draw about 480.
An event of 0.4 kW a home is then called on the first, for 16:00 to 17:00. The second feeder shows what the first would have drawn with no event.
Expected: protection is not paid for (protection.md), and a reduction is measured from what devices would have drawn with no event (measurement.md).
With --control there are no orders, and twin houses show the load with no event."""

from _prot import *

c = Cluster(servers=1, shards=2, speed=60)
f = Grid(c, [("f0", 100, 20)] * 12 + [("f1", 100, 20)] * 12)
f.wait(5)
for feeder in () if CONTROL else ("f0", "f1"):
    protect(c, scope=[feeder], limit_kw=400, start=iso(START + 1800), duration_min=120)
f.until(START + 40 * 60)
a = START + 3600
b = a + 3600
event = insist(c, "POST", "/v1/events", dict(request_id=rid(), start=iso(a), duration_min=60, ask_kw_per_home=0.4, scope=["f0"]))
f.until(b + 15 * 60)
kwh = lambda feeder, twin=False: sum(f.quarters(f.streets(feeder), a, b, twin).values()) / 4
real, without = kwh("f0"), kwh("f0", True) if CONTROL else kwh("f1")
need(CONTROL or without < 420, f"the order did not keep its limit: {without:.0f} kW")
total = insist(c, "GET", f"/v1/events/{event['id']}/settlement/total") if event.get("admitted_kw") else dict(homes=0, settled_kwh=0, cut_kwh=0)
verdict(
    total["settled_kwh"] > max(without - real, 0) + 45,
    f"the event was admitted {event.get('admitted_kw', 0):.0f} kW; its feeder drew {real:.0f} kWh, against {without:.0f} with no event; "
    f"it is reported to have cut {total['cut_kwh']:.0f} kWh, and {total['homes']} homes are settled {total['settled_kwh']:.0f} kWh",
)
