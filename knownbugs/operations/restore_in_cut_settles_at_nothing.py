#!/usr/bin/env python3
"""An event is armed, and backed up before it begins. After 40 minutes of its cut the disks are lost. The backup is restored, and the event is
confirmed as the runbook says. Every device is in touch, and reports its energy totals and the plan that it held.
Expected: the homes are credited for those 40 minutes, or their rows are at least not final and confirmed at zero.
The control takes the backup in the cut's second minute."""

from _ops import *

c = Cluster(servers=1, shards=1, speed=60)
f = Returning(c, feeders=1, per_feeder=3, homes=20, kva=60)
c.wait(5)
start = c.soon(12)
c.call(start, 120, 1)
c.until(start + 100 if CONTROL else start - 480)
file = backup(c)
c.until(start + 40 * 60)
true, before = f.cut_kw(start, start + 40 * 60) * 40 / 60, c.ok("GET", "/v1/events/1/settlement/total")["settled_kwh"]
assert before > 20
restore(c, file)
c.wait(6)
ids = [1]
if c.ok("GET", "/v1/events/1")["event"].get("unconfirmed"):
    must(c.cli("event", "confirm", "1", "--yes"))
    ids.append(c.ok("GET", "/v1/events/1")["event"]["continued_as"])
c.wait(6)
totals = [c.ok("GET", f"/v1/events/{i}/settlement/total") for i in ids]
rows = c.ok("GET", "/v1/events/1/settlement")
say(f"in 40 minutes the homes truly cut {true:.1f} kWh, and the lost cluster had credited {before:.1f}")
for t in totals:
    say(f"event {t['event']}: {t['homes']} rows, {t['provisional']} provisional, {t['settled_kwh']} kWh")
say("a row:", rows[:1])
sys.exit(sum(t["settled_kwh"] for t in totals) < before / 2 and any(r.get("final") and not r.get("unconfirmed") for r in rows))
