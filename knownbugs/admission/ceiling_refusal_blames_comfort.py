"""A call with a rebound ceiling of 80% is refused, and the same with no ceiling is admitted whole. Expected: the refusal names the
limit feeder_ceiling (C9, docs/planner.md). --control: the ceiling is 100%."""

from _adm import *

c = Cluster(speed=30)
f = Fleet(c)
c.wait(3)
start = c.soon(15)
assert preview(c, start, 60, 0.5)["decision"] == "admitted"
e = c.call(start, 60, 0.5, rebound_ceiling_pct=100 if CONTROL else 80)
say(e["decision"], e.get("reason", ""))
reasons = {l["reason"] for l in e.get("limits") or []}
verdict(e["decision"] != "admitted" and "feeder_ceiling" not in reasons, f"the limits named are {reasons}")
