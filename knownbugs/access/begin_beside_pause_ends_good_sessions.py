#!/usr/bin/env python3
"""150 devices are connected to a gateway. A rotation of their secret begins, and one of three servers then stalls for ten seconds.
Expected (access.md): old passwords are good until finish, and only finish and back end connections.
With --control the server stalls, but no rotation begins."""

from _ops import *

c = Cluster(servers=3, shards=6, speed=0)
enrol_few(c, 150)
where, port = invite_gateway(c)
run_node(c, "gateway", where)
assert eventually(lambda: node_ready(c, port))
assert eventually(lambda: any(s.get("owner") == "b" for s in c.ok("GET", "/v1/cluster")["shards"]))
time.sleep(4)
links = [sign_in(c, x["device"], x["password"], port + 3) for x in c.ok("POST", "/v1/credentials", {})]
assert all(links)


def alive(link: ssl.SSLSocket) -> bool:
    try:
        link.sendall(b"\xc0\0")
        return link.recv(9)[:1] == b"\xd0"
    except OSError:
        return False


if not CONTROL:
    must(c.cli("cluster", "rotate", "devices", "begin", "--yes"))
c.procs["b"].send_signal(signal.SIGSTOP)
time.sleep(10)
c.procs["b"].send_signal(signal.SIGCONT)
c.ready()
time.sleep(5)
ended = sum(not alive(link) for link in links)
say(f"FAULT: {ended} of 150 sessions with good passwords were ended" if ended else "ok: every session lives")
sys.exit(1 if ended else 0)
