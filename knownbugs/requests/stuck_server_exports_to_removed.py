#!/usr/bin/env python3
"""An admin exports the homes, with their medical flags, from server a, and reads slowly. The disk of a stops answering, and the admin's removal is confirmed by b.
The admin then reads on.
Expected: the export breaks off. The control leaves the disk alone."""

from rig import *
from _requests import *

c = Cluster(speed=1)
enrol(c, 4000, 20, 8)
token = add(c, "leaver", "admin")
h = http.client.HTTPSConnection("127.0.0.1", c.port["a"] + 2, context=c.tls, timeout=30)
h.request("GET", "/v1/fleet/homes", None, {"Authorization": "Bearer " + token})
r = h.getresponse()
r.read(100)
if not CONTROL:
    c.ok("POST", "/v1/simulation/faults", dict(fsync_ms=60000))
    c.api("PUT", "/v1/homes/h1/medical", on="b", timeout=5)
    time.sleep(15)
assert eventually(lambda: c.api("DELETE", "/v1/operators/leaver?request_id=r", on="b", timeout=15)[0] == 204, 40)
time.sleep(7)
try:
    rows, whole = r.read().count(b"\n"), True
except http.client.IncompleteRead as e:
    rows, whole = e.partial.count(b"\n"), False
except OSError:
    rows, whole = 0, False
say(f"from 7 s after the removal was confirmed: {rows} of 80000 homes read; the export ended cleanly: {whole}")
sys.exit(whole)
