#!/usr/bin/env python3
"""The homes of one transformer but two are unenrolled at the backup. They are enrolled again and armed for an event, and fall silent.
After the restore their enrolment is repeated. Expected: they are in doubt (plan_unknown, restore_pending), and no new cut is booked on their
transformer. The control has them enrolled all along."""

from _ops import *

c = Cluster(servers=1, shards=1, speed=30)
f = Returning(c, feeders=1, per_feeder=1, homes=20, kva=60)
c.wait(3)
back = f.devs[:10]


def enrol():
    for d in back:
        c.ok("POST", f"/v1/homes/{d.home}/enrol")


for d in [] if CONTROL else back:
    c.ok("DELETE", f"/v1/homes/{d.home}")
file = backup(c)
enrol()
c.wait(4)
c.call(c.soon(25), 60, 1)
assert eventually(lambda: sum(d.held > 0 for d in back) >= 8)
for d in back:
    d.offline = True
time.sleep(0.5)
restore(c, file)
enrol()
c.wait(5)
unknown = sum(bool(c.ok("GET", f"/v1/homes/{d.home}")["devices"][0].get("plan_unknown")) for d in back)
say(f"{sum(d.held > 0 for d in back)} silent devices hold lost plans; {unknown} are shown with plan_unknown; alarms", c.alarms())
e = c.call(c.soon(10), 30, 1)
c.wait(3)
booked = sum(any(e["id"] in p["events"] for p in d.plans) for d in f.devs)
say(f"a new call is {e['decision']} with {e['admitted_kw']} kW, and {booked} neighbours get plans for it")
sys.exit(booked > 0)
