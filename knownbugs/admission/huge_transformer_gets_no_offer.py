"""One transformer has 5,000 homes, and an event is called. Expected: it is admitted. --control spreads the homes over 250."""

from rig import *

spread = 250 if "--control" in sys.argv else 1
c = Cluster(servers=1, speed=1)
upload = c.upload
c.upload = lambda what, **tables: upload(what + "?confirm=true", **tables)
f = Fleet(c, feeders=1, per_feeder=spread, homes=5000 // spread, kva=30000 // spread)
deadline = time.time() + 60
while c.ok("GET", "/v1/status")["reporting"] < 4500:
    assert time.time() < deadline, "too few homes report"
    time.sleep(1)
e = c.call(c.soon(20), 120, 1.5, rebound_ceiling_pct=500)
say(f"admitted {e['admitted_kw']:.0f} kW; {e.get('reason')}")
sys.exit(int(e["admitted_kw"] == 0))
