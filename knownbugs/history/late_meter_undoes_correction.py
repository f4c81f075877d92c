#!/usr/bin/env python3
"""A wrong meter reading of 12 kW reaches a server, but its last byte is slow. The correction to 52 kW is sent and confirmed. Then the first request ends.
Expected: the ledger keeps 52 kW. With --control the first ends before the correction is sent."""

from _ops import *

c = Cluster(speed=1)
small(c)
time.sleep(1)
end = START - 60
feed = lambda kw: ("POST", f"/v1/feeds/meters?request_id={rid()}", [dict(transformer="t0", end=iso(end), interval_s=60, load_kw=kw)])
meter = lambda: [m["meter_kw"] for m in c.ok("GET", "/v1/transformers/t0/ledger")["minutes"] if m["at"] == iso(end - 60)][0]
slow = Slow(c, *feed(12))
if CONTROL:
    late = slow.finish()
c.ok(*feed(52), on="b")
before = meter()
assert before == 52, before
if not CONTROL:
    late = slow.finish()
say(f"after the correction: {before} kW; the older request got {brief(late)}; now {meter()} kW")
sys.exit(meter() != 52)
