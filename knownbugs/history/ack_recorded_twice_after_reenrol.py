#!/usr/bin/env python3
"""A home acknowledges its plans, is unenrolled, and is enrolled again three hours later. Expected: each acknowledgement is in the record once, and the
event's record does not gain one hours after it was cancelled. With --control the home is not unenrolled."""

from _ops import *

c = Cluster(speed=120)
f = Fleet(c, feeders=1, per_feeder=1, homes=10)
c.wait(16)
e = c.call(c.soon(15), 30, 1)
assert e["decision"] != "refused", e
c.wait(4)
d = next(d for d in f.devs if d.plan)
c.ok("POST", f"/v1/events/{e['id']}/changes", dict(request_id=rid(), cancel=True))
c.wait(5)
if not CONTROL:
    c.ok("DELETE", f"/v1/homes/{d.home}")
end = time.time() + 20 if CONTROL else time.time() + 90
while c.ok("GET", f"/v1/homes/{d.home}")["devices"] and time.time() < end:
    time.sleep(1)
c.ok("POST", f"/v1/homes/{d.home}/enrol")
c.wait(15)
assert d.sock
acks = [(x["version"], x["at"][11:16], x.get("events")) for x in c.ok("GET", f"/v1/record?home={d.home}") if x["kind"] == "ack"]
say("acknowledgements in the record (version, time, events):", acks)
sys.exit(len({a[0] for a in acks}) < len(acks))
