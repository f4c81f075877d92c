#!/usr/bin/env python3
"""An OpenADR client extends its event from one hour to two, and loses its connection before the answer. It then sends one hour again, and gets 200.
Expected: the cut is one hour, the end that it last sent. The control waits for the first answer."""

from rig import *
from _requests import *

c = Cluster(servers=1, speed=5)
f = Fleet(c, feeders=1, per_feeder=2)
c.wait(0.5)
pid = program(c)
start = c.soon(30)
id = create(c, event(pid, start, 60))["id"]
c.ok("POST", "/v1/simulation/faults", dict(fsync_ms=300))
h = http.client.HTTPSConnection("127.0.0.1", c.port["a"] + 2, context=c.tls)
h.request("PUT", f"{ADR}/events/{id}", json.dumps(event(pid, start, 120)), {"Authorization": "Bearer " + c.token})
assert eventually(lambda: c.ok("GET", "/v1/events")[0]["revision"] == 2, 20, 0.01)
if CONTROL:
    h.getresponse().read()
h.close()
c.ok("POST", "/v1/simulation/faults", dict(fsync_ms=0))
time.sleep(3)
code = c.api("PUT", f"{ADR}/events/{id}", event(pid, start, 60))[0]
got = minutes_of(actual(c, id))
say(f"PUT of 60 min: HTTP {code}; the cut is {got} min")
sys.exit(code == 200 and got != 60)
