"""Homes have a heat pump, a water heater and a car, behind transformers with ample room. Ten minutes into a cut, five residents override at the
thermostat. All devices are in touch, and nothing fails.
Expected (appliances.md, "Overrides, releases, opt-outs and medical exclusions apply to the whole home"): their water heaters and cars are
freed too. With --control an operator releases the five homes instead."""

from _record import *

c = Cluster(servers=1, shards=1, speed=100)
f = Town(c, [("f0", 200, 10)] * 2, tanks=1, cars=1)
f.do(lambda t: [d.plug(t, 30000, START + 16 * HOUR) for d in f.of("car")])
f.wait(15)
start = c.soon(15)
e = call(c, start, 120, 9)
say(told(e))
need(e["admitted_kw"] > 40, "the cut got too little")
f.until(start + 600)
homes = [ds for ds in f.home.values() if all(d.plan and d.mode == 1 for d in ds)][:5]
need(len(homes) == 5, "too few homes are held")
if CONTROL:
    for ds in homes:
        insist(c, "POST", f"/v1/homes/{ds[0].home}/release", dict(request_id=rid()))
else:
    f.do(lambda t: [ds[0].override(t) for ds in homes])
f.until(start + 5400)
need(all(ds[0].recorded == len(ds[0].notes) for ds in homes), "the overrides were not recorded")
for x in insist(c, "GET", f"/v1/homes/{homes[0][0].home}")["devices"]:
    say(x.get("id"), x.get("summary"))
held = {d.id: d.held_off(start + 1800, start + 5400) for ds in homes for d in ds[1:]}
verdict(any(held.values()), f"minutes held off in the hour that began 20 minutes after the override: {held}")
