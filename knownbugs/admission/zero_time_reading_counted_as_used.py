"""A meter feed sends a reading stamped 0001-01-01, as a program does whose time was never set. Expected: it is not counted as
used, and the answer says why (I13). --control: it is stamped 1971."""

from _adm import *

c = Cluster(speed=20)
f = Fleet(c, feeders=1, per_feeder=1, history=False)
c.wait(2)
code, a = c.api(
    "POST", "/v1/feeds/meters", [dict(transformer="t0", end="1971-01-01T00:00:00Z" if CONTROL else "0001-01-01T00:00:00Z", interval_s=60, load_kw=30)]
)
verdict(code == 200 and a["readings"] == 1, f"{code} {a}")
