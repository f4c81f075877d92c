"""A meter reads in whole kW, on a transformer that stays far over its limit. Expected: once raised, the alarm overload stays
until the load is 5% below the limit (I18). --control: the meter has decimals."""

from _adm import *

c = Cluster(speed=60)
f = Fleet(c, feeders=1, per_feeder=3, kva=50)
f.meter = lambda r: r if CONTROL else dict(r, load_kw=round(r["load_kw"]))
c.wait(3)
for _ in range(12):
    f.extra["t0"] = f.extra.get("t0", 0) + 3
    c.wait(1)
c.wait(15)
seen = ""
for _ in range(45):
    c.wait(1)
    seen += "X" if any(a["code"] == "overload" and a["transformer"] == "t0" for a in c.ok("GET", "/v1/alarms")) else "."
m = int(c.now() // 60)
least = min(f.kw("t0", x) for x in range(m - 46, m - 1))
assert least > 52
say("overload, by minute:", seen)
verdict(seen.count(".") > 2, f"the alarm was off in {seen.count('.')} of 45 minutes, in none of which the load was under {least:.0f} kW (limit 50)")
