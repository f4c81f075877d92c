"""A call with a rebound ceiling of 80% is refused, with no other event. A token event of 0.01 kW a home is then called for half of that
hour, and the first call is made again. Expected: it is not said to be refused because the rest is promised to other events, since
99% of the homes' kW is free (C9, C11). --control: no token event."""

from _adm import *

c = Cluster(speed=30)
f = Fleet(c)
c.wait(3)
start = c.soon(15)
alone = c.call(start, 60, 0.5, rebound_ceiling_pct=80)
say("alone:", alone["decision"], alone["reason"])
assert alone["decision"] == "refused"
if not CONTROL:
    c.call(start, 30, 0.01)
    c.wait(1)
e = c.call(start, 60, 0.5, rebound_ceiling_pct=80)
say("again:", e["decision"], e.get("reason", ""))
say("with no ceiling it could have", preview(c, start, 60, 0.5)["firm_kw"], "kW")
verdict(any(l["reason"] == "promised" for l in e.get("limits") or []), "the limits named are " + str({l["reason"] for l in e.get("limits") or []}))
