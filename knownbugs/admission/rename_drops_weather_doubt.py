"""The feed wrongly changes from -8 C to -25 C, and is doubted. The feeder is then renamed. Expected: the forecast is still
doubted, and no more is offered than the heat pumps draw (I15, I16). --control: no rename."""

from _adm import *

c = Cluster(speed=90)
f = Fleet(c, feeders=1, per_feeder=10, kva=75)
c.wait(35)
f.weather(-25)
c.wait(10)
assert doubts(c, "weather")
if not CONTROL:
    rename(c, f, list(f.by_t), "oak", 75)
offers = []
for _ in range(4):
    c.wait(3)
    offers.append(round(preview(c, c.soon(10), 30)["firm_kw"]))
say("kW on offer, every three minutes:", offers, "the heat pumps draw", round(normal_kw(f)))
verdict(not doubts(c, "weather"), "doubted weather: " + str([s["reason"] for s in doubts(c, "weather").values()]))
