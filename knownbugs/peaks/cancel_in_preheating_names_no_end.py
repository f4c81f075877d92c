"""An event is cancelled 20 minutes before its cut, when its homes have been preheated. They then take turns for hours. No server or link fails.
Expected (operator.md): "the cancel's answer says when the last plan ends". It and its dry run may be two hours off.
With --control it is cancelled 20 minutes into the cut."""

from datetime import datetime as moment

from _peaks import *

c = Cluster(servers=1, shards=1, speed=200)
f = Grid(c, [("f0", 70, 20)] * 3)
f.wait(8)
start = c.soon(90)
e = call(c, start, 120, 1.0)
need(e["admitted_kw"] > 20, "the call got too little")
f.until(start + (1200 if CONTROL else -1200))
dry, real = (insist(c, "POST", f"/v1/events/{e['id']}/changes", dict(cancel=True, dry_run=x, request_id=rid())) for x in (True, False))
f.wait(60)
held = [end_of(d.plan) * 60 for d in f.devs if end_of(d.plan) * 60 > c.now()]
need(len(held) > 10, "few homes took turns")
verdict(
    any("recovered_by" not in x or abs(moment.fromisoformat(x["recovered_by"]).timestamp() - max(held)) > 2 * 3600 for x in (dry, real)),
    f"recovered_by is {real.get('recovered_by')} in the answer, and {dry.get('recovered_by')} in its dry run; "
    f"an hour later {len(held)} of 60 homes have plans, the last until {hm(max(held))}",
)
