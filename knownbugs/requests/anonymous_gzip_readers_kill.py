#!/usr/bin/env python3
"""Callers with no token ask for OpenADR's /auth/server, which repeats their long host name, compressed, over HTTP/1.1, on 2,000 connections,
and read nothing. The server has no fleet, and is killed past 768 MiB: what a host of 1 GiB has left beside 6,000 homes and the system.
Expected: it refuses or drops them, and lives. The control does not ask for compression."""

import secrets
from rig import *
from _requests import *

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
c = Cluster(servers=1, speed=1)
cap = Cap(c, 768)
held = []
opened = 0


def request():
    return (
        f"GET {ADR}/auth/server HTTP/1.1\r\nHost: {secrets.token_urlsafe(random.randint(10500, 11800))}\r\n".encode()
        + (b"" if CONTROL else b"Accept-Encoding: gzip\r\n")
        + b"\r\n"
    )


while opened < 2000 and not cap.killed:
    try:
        s = socket.socket()
        s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2048)
        s.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 536)
        s.settimeout(10)
        s.connect(("127.0.0.1", c.port["a"] + 2))
        s = c.tls.wrap_socket(s, server_hostname="127.0.0.1")
        held.append(s)
        s.settimeout(0.03)
        s.sendall(request() * 20)
    except OSError:
        pass
    opened += 1
eventually(lambda: cap.killed, 10)
say(f"{len(held)} connections; most memory {cap.peak} MiB; killed: {bool(cap.killed)}")
sys.exit(bool(cap.killed))
