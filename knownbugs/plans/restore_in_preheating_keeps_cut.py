#!/usr/bin/env python3
"""A cut is called with 50 minutes' notice and backed up. 25 minutes into its preheating, the backup is restored. Three homes in twenty then stay silent.
Expected: the event waits to be confirmed, and its cut is not made. With --control the restore comes before any preheating."""

from _ops import backup, restore
from _prot import *

c = Cluster(servers=1, shards=1, speed=100)
f = Grid(c, [("f0", 75 if "--roomy" in sys.argv else 50, 20)] * 3)
f.wait(12)
start = c.soon(14 if CONTROL else 50)
need(c.call(start, 120, 1)["decision"] != "refused", "the call is refused")
f.wait(3)
file = backup(c)
f.wait(0 if CONTROL else 25)
for ds in f.by_t.values():
    for d in ds[:3]:
        d.offline = True
restore(c, file)
say(f"restored {(start - c.now()) / 60:.0f} minutes before the cut")
for m in (0, 15, 30, 45, 60, 75, 91):
    f.until(start + m * 60)
    say(m, "minutes in:", c.ok("GET", "/v1/outstanding"), c.alarms())
need(c.ok("GET", "/v1/events/1")["event"]["unconfirmed"], "the event is not suspended")
held = sorted(d.count(d.off_min, start, start + 5400) for d in f.devs if not d.offline)
load, twin = (sum(x[t][m] for t in x for m in range(start // 60, start // 60 + 90)) / 90 for x in (f.load, f.twin_load))
long = sum(m >= 75 for m in held)
verdict(
    long > 3,
    f"{long} of {len(held)} homes in touch were held off for 75 or more of the first 90 minutes (median {held[len(held) // 2]}); the feeder gave {twin - load:.0f} kW; "
    f"coldest {min(d.temp for d in f.devs if not d.offline):.1f} C; outstanding {c.ok('GET', '/v1/outstanding')}; alarms {c.alarms()}",
)
