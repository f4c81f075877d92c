#!/usr/bin/env python3
"""Under the last release, an import opts a home out for a year. After the upgrade, an import corrects that to an hour.
Expected: it replaces the imported opt-out that it overlaps, or the answer lists the row as overruled. The control runs this release all along."""

from _ops import *

c = Cluster(servers=1, shards=1, speed=1) if CONTROL else founded_by("1bad0f5", servers=1, shards=1, speed=1)


def homes(until):
    rows = f"home_id,transformer_id,medical,opt_out_from,opt_out_until\nh0,t0,no,{iso(START)},{iso(START + until)}\n" + "".join(
        f"x{i},t0,no,,\n" for i in range(20)
    )
    code, answer = c.upload("fleet", transformers="transformer_id,feeder,kva\nt0,f0,50", homes=rows)
    assert code == 200, answer
    return answer


homes(365 * 86400)
c.go()
upgrade(c)
start_all(c)
answer = homes(3600)
until = c.ok("GET", "/v1/homes/h0")["opt_out_until"]
say("the answer:", answer["changes"], "; overruled:", answer.get("overruled", 0), "; h0 is opted out until", until)
sys.exit(uniso(until) != START + 3600 and not answer.get("overruled"))
