"""Ten feeders of 40 homes are asked for 4 kW in all, which four heat pumps give. Expected: only enough homes to give it twice over
are taken (H10); the script allows five times that. --control: the ask is 200 kW."""

from _adm import *

c = Cluster(speed=60)
f = Fleet(c, feeders=10, per_feeder=2)
c.wait(4)
start, ask = c.soon(8), 200 if CONTROL else 4
e = c.ok("POST", "/v1/events", dict(request_id=rid(), start=iso(start), duration_min=30, ask_kw=ask))
c.until(start + 1800)
n = sum(d.held_off(start, start + 1800) > 0 for d in f.devs)
enough = 2 * ask / (normal_kw(f) / 400)
say(e["decision"], e["admitted_kw"], "kW; true cut", round(f.cut_kw(start, start + 1800)), "kW")
verdict(n > 5 * enough, f"{n} of 400 homes were held off; {enough:.0f} give the ask twice over")
