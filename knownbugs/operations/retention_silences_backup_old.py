#!/usr/bin/env python3
"""A cluster with a retention of three days has never been backed up, and no operator acts for five days. Expected: backup_old is raised.
The days pass while the server is off, and meters bear them out. The control sets no retention."""

import wallclock
from _ops import *

c = Cluster(servers=1, shards=1, speed=0)
enrol_few(c)
meters = [f"m{i}" for i in range(8)]
assert c.upload("fleet", transformers="transformer_id,feeder,kva\n" + "".join(f"{t},f0,50\n" for t in meters))[0] == 200
if not CONTROL:
    must(c.cli("settings", "--retention-days", "3", "--yes"))
for hours in (48, 120, 123):
    c.kill("a")
    wallclock.start(c, "a", hours * 3600)
    c.ready()
    for _ in range(16):
        c.api(
            "POST",
            "/v1/feeds/meters",
            [dict(transformer=t, end=iso(int(c.now() + hours * 3600) // 60 * 60), interval_s=60, load_kw=10 + random.random()) for t in meters],
        )
        time.sleep(0.5)
    raised = "backup_old" in c.alarms()
    say(f"after {hours} hours: backup_old {raised};", [l for l in c.ok("GET", "/metrics").decode().splitlines() if l.startswith("rebound_backup_age")])
sys.exit(not raised)
