"""A standing order protects a feeder of roomy transformers, which need no turns. A second order holds the feeder under a limit in kW, so homes take turns.
Half an hour later the operator ends the second order.
Expected: homes are freed over two hours after `protect end`, and take turns only where a limit is at risk (protection.md).
With --control there is no standing order."""

from _prot import *

c = Cluster(servers=1, shards=1, speed=120)
f = Grid(c, [("f0", 100, 20)] * 3)
if not CONTROL:
    protect(c)
f.wait(20)
need(not any(d.capped_min for d in f.devs), "the standing order alone holds homes")
order = protect(c, scope=["f0"], limit_kw=122)
f.wait(30)
need(sum(end_of(d.plan) * 60 > c.now() for d in f.devs) > 40, "the limit holds no homes")
unprotect(c, order)
ended = c.now()
f.wait(240)
held = [d for d in f.devs if d.count(d.off_min, ended + 195 * 60, ended + 240 * 60)]
verdict(
    len(held) > 3,
    f"in the 45 minutes before the fourth hour after `protect end` was over, {len(held)} of 60 homes were kept from heating; "
    f"the last plan ends {max(end_of(d.plan) * 60 - ended for d in f.devs) / 3600:.1f} hours after the order",
)
