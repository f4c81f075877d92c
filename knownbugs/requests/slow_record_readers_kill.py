#!/usr/bin/env python3
"""A transformer has 5,000 homes, and an event is called. A viewer opens up to 1,000 exports of its record and reads none.
The server has 1 GiB, and is killed past that.
Expected: it refuses or drops some, and lives. The control opens 10."""

import resource
from rig import *
from _requests import *

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
c = Cluster(servers=1, speed=1)
upload = c.upload
c.upload = lambda what, **k: upload(what + "?confirm=true", **k)
f = Fleet(c, feeders=1, per_feeder=1, homes=5000, kva=30000)
viewer = add(c, "vic", "viewer")
assert eventually(lambda: c.ok("GET", "/v1/status")["reporting"] > 4500, 40, 1)
e = c.call(c.soon(20), 120, 1.5, rebound_ceiling_pct=500)
assert e["admitted_kw"] > 0, e["reason"]
time.sleep(3)
c.stop = True
before = c.mem("a", "VmRSS")
cap = Cap(c)
held = []
while len(held) < (10 if CONTROL else 1000) and not cap.killed:
    try:
        s = socket.socket()
        s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        s.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 536)
        s.settimeout(10)
        s.connect(("127.0.0.1", c.port["a"] + 2))
        s = c.tls.wrap_socket(s, server_hostname="127.0.0.1")
        held.append(s)
        s.sendall(f"GET /v1/record?transformer=t0 HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {viewer}\r\n\r\n".encode())
        s.recv(1)
    except OSError:
        held.append(None)
time.sleep(2)
say(f"{len(held)} readers; memory from {before} to {cap.peak} MiB; killed: {bool(cap.killed)}")
sys.exit(bool(cap.killed))
