#!/usr/bin/env python3
"""Callers with no token open 1,500 HTTP/2 connections of 32 requests each, with 14 KB of headers, and take none of the answers.
The server has 1 GiB, and is killed past that.
Expected: it refuses or drops them, and lives. The control opens 20."""

import resource
from rig import *
from _requests import *

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
c = Cluster(servers=1, speed=1)
cap = Cap(c)
held = []
tls = ssl.create_default_context(cadata=json.load(open(c.dir + "/admin.json"))["ca_pem"])
tls.set_alpn_protocols(["h2", "http/1.1"])


def frame(kind, flags, stream, body):
    return len(body).to_bytes(3, "big") + bytes([kind, flags]) + stream.to_bytes(4, "big") + body


def text(s):
    return (bytes([len(s)]) if len(s) < 127 else b"\x7f" + vi(len(s) - 127)) + s


block = b"".join(
    b"\0" + text(k) + text(v)
    for k, v in [(b":method", b"GET"), (b":scheme", b"https"), (b":authority", b"x"), (b":path", b"/v1/status"), (b"x-note", b"n" * 14000)]
)
hello = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0, struct.pack(">HI", 4, 0)) + frame(4, 1, 0, b"")  # a window of 0: no answer is taken
while len(held) < (20 if CONTROL else 1500) and not cap.killed:
    try:
        s = tls.wrap_socket(socket.create_connection(("127.0.0.1", c.port["a"] + 2), 5), server_hostname="127.0.0.1")
        held.append(s)
        if s.selected_alpn_protocol() == "h2":
            s.sendall(hello + b"".join(frame(1, 5, 2 * i + 1, block) for i in range(32)))
    except OSError:
        held.append(None)
time.sleep(2)
say(f"{len(held)} connections; most memory {cap.peak} MiB; killed: {bool(cap.killed)}")
sys.exit(bool(cap.killed))
