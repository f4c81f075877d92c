"""A call for the next whole minute, lasting four. No new plan acts for three minutes. Expected: the true cut is 90% or more of
what is admitted for those minutes, or the call is refused (B4). --control: the call has ten minutes' notice."""

from _adm import *

c = Cluster(speed=15)
f = Fleet(c)
c.wait(2)
c.until(c.soon(1) + 15)
start = c.soon(10 if CONTROL else 1)
code, e = c.api("POST", "/v1/events", dict(request_id=rid(), start=iso(start), duration_min=4, ask_kw_per_home=1))
if code == 400 or e["decision"] == "refused":
    verdict(False, "refused")
c.until(start + 270)
told = [admitted_at(e, start + 60 * i) for i in range(4)]
true = [round(f.cut_kw(start + 60 * i, start + 60 * i + 60)) for i in range(4)]
say(e["decision"], "admitted by minute", told, "true", true, "reported mean", report(c, 1)["mean_kw"])
verdict(sum(true) < 0.75 * sum(told) - 20, f"{sum(told) / 4:.0f} kW admitted and {sum(true) / 4:.0f} delivered")
