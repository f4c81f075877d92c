#!/usr/bin/env python3
"""In a freeze, a transformer is derated to 9.8 kW by mistake, and two minutes later put back to its 98 kW. Five of its homes are then
marked medical. Expected: ten minutes later they are held off no more, since the transformer has ample room.
--control has no derating."""

from _homes import *

c = Cluster(servers=1, speed=60)
f = Homes(c, feeders=1, kva=100)
c.wait(4)
start = c.soon(4)
c.call(start, 180, 1.2)
c.until(start + 1200)
freeze(c)
if not CONTROL:
    c.ok("POST", "/v1/transformers/t0/derate?confirm=true", dict(request_id=rid(), limit_kw=9.8))
    c.wait(2)
    c.ok("DELETE", "/v1/transformers/t0/derate")
c.wait(2)
homes = sorted(f.by_t["t0"], key=lambda d: -off(d, c.now(), c.now() + 7200))[:5]
for d in homes:
    c.ok("PUT", f"/v1/homes/{d.home}/medical", {})
c.wait(10)
view = c.ok("GET", "/v1/transformers/t0/ledger")
held = {d.home: off(d, c.now(), c.now() + 86400) for d in homes}
say(
    "the limit is",
    view["transformer"]["limit_kw"],
    "kW, and the load",
    view["transformer"]["load_kw"],
    "kW; the ledger has a limit of",
    view["minutes"][len(view["minutes"]) // 2]["limit_kw"],
    "kW; alarms",
    c.alarms(),
)
verdict(any(held.values()), f"minutes for which medical homes are still to be held off: {held}")
