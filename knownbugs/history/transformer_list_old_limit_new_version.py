#!/usr/bin/env python3
"""Ana derates a transformer to 30 kW, and is answered. Then Ben lists the transformers, and sets a limit of nine tenths of what he
sees, with the version that he sees. Expected: the list has 30 kW, or his edit gets 409. It is tried three times,
at the real pace. With --control Ben reads the ledger instead of the list."""

from _ops import *

c = Cluster(speed=1)
small(c)
ana, ben = operator(c, "ana"), operator(c, "ben")
bad = 0


def read(t):
    if CONTROL:
        return c.ok("GET", f"/v1/transformers/{t}/ledger", token=ben)["transformer"]
    return next(x for x in c.ok("GET", "/v1/transformers", token=ben) if x["id"] == t)


for t in ("t0", "t1", "t2"):
    time.sleep(1.5)
    before = read(t)
    c.ok("POST", f"/v1/transformers/{t}/derate", dict(request_id=rid(), limit_kw=30), token=ana)
    shown = read(t)
    code = c.api(
        "POST", f"/v1/transformers/{t}/derate?expected_version={shown['version']}", dict(request_id=rid(), limit_kw=shown["limit_kw"] * 0.9), token=ben
    )[0]
    say(
        f"{t}: after 30 kW was confirmed, Ben read {shown['limit_kw']} kW at version {shown['version']} (was {before['version']}); his edit got {code}; the limit is {limit(c, t)} kW"
    )
    bad += shown["limit_kw"] != 30
sys.exit(bad > 0)
