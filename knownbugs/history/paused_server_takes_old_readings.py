#!/usr/bin/env python3
"""A wrong meter reading waits on a server that stands still. The correction is confirmed elsewhere. Then the server wakes.
Expected: it drops what waited, as it does other changes, and the ledger keeps the correction. With --control nothing is sent to the paused server."""

from _ops import *

c = Cluster(speed=1)
small(c)
time.sleep(1)
end = START - 60
undone = 0
feed = lambda t, kw: ("POST", f"/v1/feeds/meters?request_id={rid()}", [dict(transformer=t, end=iso(end), interval_s=60, load_kw=kw)])
meter = lambda t: [m["meter_kw"] for m in c.ok("GET", f"/v1/transformers/{t}/ledger")["minutes"] if m["at"] == iso(end - 60)]
head = {"Authorization": "Bearer " + c.token, "Content-Type": "application/json"}
c.ok("PUT", "/v1/cluster/members/c/drain")
ts = [f"t{i}" for i in range(4)]
kept = [http.client.HTTPSConnection("127.0.0.1", c.port["c"] + 2, context=c.tls, timeout=30) for _ in ts]
for k in kept:
    k.request("GET", "/v1/me", headers=head)
    k.getresponse().read()
c.procs["c"].send_signal(signal.SIGSTOP)
time.sleep(0.2)
for k, t in zip(kept, ts):
    if not CONTROL:
        method, path, body = feed(t, 12)
        k.request(method, path, json.dumps(body), head)
time.sleep(5)
for t in ts:
    c.ok(*feed(t, 52))
    assert meter(t) == [52]
c.procs["c"].send_signal(signal.SIGCONT)
codes = [] if CONTROL else [k.getresponse().status for k in kept]
time.sleep(2)
now = [meter(t)[0] for t in ts]
say("the requests that waited got", codes, "; the corrected readings of 52 kW are now", now)
sys.exit(now != [52] * 4)
