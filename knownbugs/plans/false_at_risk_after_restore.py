#!/usr/bin/env python3
"""A backup is taken, an event is called on roomy transformers, and the cluster is restored from the backup. Every device sends its plan back.
Expected: no `at_risk` alarm, since every turn fits. --control takes the backup after the call."""

from _homes import *

c = Cluster(servers=1, speed=60)
f = Homes(c, feeders=1, kva=100)
c.wait(4)
if not CONTROL:
    backup(c)
start = c.soon(4)
c.call(start, 120, 1.0)
c.until(start + 300)
if CONTROL:
    backup(c)
restore(c)
c.wait(15)
alarms = [a for a in c.ok("GET", "/v1/alarms") if a["code"] == "at_risk"]
most = max(f.turns(ds) for ds in f.by_t.values())
need(most < 80, "not roomy")
verdict(alarms, f"turns and other load come to at most {most} kW on limits of 98; {len(alarms)} alarms " + "".join(a["message"] for a in alarms[:1]))
