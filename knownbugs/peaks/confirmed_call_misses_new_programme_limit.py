"""A three-hour cut for 15:05 is previewed. An administrator then limits the programme to two hours a day, and is answered.
The operator confirms the call some seconds after the preview. No server or link fails.
Expected: a call sees every earlier change, so it is refused, and no home is given a plan that passes its limit.
With --control there is no preview."""

from _peaks import *

c = Cluster(servers=1, shards=1, speed=5)
f = Grid(c, [("f0", 90, 20)] * 3)
programme(c, max_hours_per_day=8)
start = c.soon(5)
shown = {} if CONTROL else dict(shown_kw=preview(c, start, 180, 0.5, rebound_ceiling_pct=150)["firm_kw"])
programme(c, max_hours_per_day=2)
time.sleep(1)
e = call(c, start, 180, 0.5, rebound_ceiling_pct=150, **shown)
say(told(e))
time.sleep(2)
cut = lambda: sum(bool(d.plan) and any(at(d.plan["caps"], m) == 0 for m in range(start // 60, start // 60 + 180)) for d in f.devs)
at_first = cut()
if e["decision"] != "refused":
    f.until(start + 120)
s = status(c, e)
say("shortfall:", s["event"].get("shortfall"))
verdict(
    e["admitted_kw"] > 0 or at_first > 0,
    f"the call was {e['decision']} with {e['admitted_kw']:.1f} kW; {at_first} of 60 homes got plans past their limit, "
    f"{cut()} had them once the cut had begun, and the event counts {s['homes']['planned']} as planned",
)
