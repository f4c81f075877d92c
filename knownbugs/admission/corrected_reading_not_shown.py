"""A meter's newest reading is 5 kW too high, and is sent again with the right figure. Expected: the transformer shows the
corrected load (I13). --control: the first figure is right."""

from _adm import *

c = Cluster(speed=20)
f = Fleet(c, feeders=1, per_feeder=3)
c.wait(6)
c.until(c.soon(1) + 2)
f.meter = lambda r: None if r["transformer"] == "t0" else r
c.wait(0.4)
end = c.soon(0)
true = round(f.kw("t0", end // 60 - 1), 1)
send = lambda kw: c.ok("POST", "/v1/feeds/meters", [dict(transformer="t0", end=iso(end), interval_s=60, load_kw=kw)])
send(true + 5 * (not CONTROL))
c.wait(1.1)
answer = send(true)
c.wait(1.1)
t = next(t for t in c.ok("GET", "/v1/transformers") if t["id"] == "t0")
say(answer, t)
assert not t.get("meter_stale")
verdict(answer["readings"] == 1 and abs(t["load_kw"] - true) > 0.1, f"corrected to {true} kW, and shown as {t['load_kw']}")
