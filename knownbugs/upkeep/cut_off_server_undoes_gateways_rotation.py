#!/usr/bin/env python3
"""Server c loses its links to a and b after `rotate authority begin`; the gateway still reaches all three. The admin switches, removes c as the
refusal of `finish` advises, and finishes. Expected: the gateway trusts only the new authority, and can be restarted.
With --control, c is killed in place of being cut off."""

from _links import Linked
from _upkeep import *

c = Linked(servers=3, shards=1, speed=1)
c.go()
where, port = invite_gateway(c)
g = run_node(c, "gateway", where)
need(eventually(lambda: node_ready(c, port)), "the gateway is ready")
old: str = open(where + "/ca.pem").read()
rotate(c, "authority", "begin")
need(followed(c), "all follow")
if CONTROL:
    c.kill("c")
else:
    c.sever("ac", "bc")
p = json.load(open(c.dir + "/admin.json"))
p["servers"] = [url(c, "a"), url(c, "b")]
json.dump(p, open(c.dir + "/admin.json", "w"))
time.sleep(5)
rotate(c, "authority", "switch")
time.sleep(7)
say(c.cli("cluster", "rotate", "authority", "finish", "--yes")[1])
say(must(c.cli("cluster", "remove", "c", "--yes")))
said: list[tuple[int, str]] = []


def finish() -> bool:
    said.append(c.cli("cluster", "rotate", "authority", "finish", "--yes"))
    return said[-1][0] == 0


if not eventually(finish, 40, 1):
    verdict(True, "with c removed and every node running, finish is refused for 40 s: " + said[-1][1])
c.profile()
time.sleep(10)
looks: list[bool] = []
for _ in range(100):
    looks.append(old in open(where + "/ca.pem").read())
    time.sleep(0.15)
say(f"10 to 25 s after finish, the gateway trusted the old authority in {sum(looks)} looks of 100")
refused: list[bool] = []
for _ in range(60):
    refused.append(not node_ready(c, port))
    time.sleep(0.15)
say(f"a client with the new ca.pem could not connect to it in {sum(refused)} tries of 60")
eventually(lambda: not node_ready(c, port), 8, 0.02)
g.kill()
g.wait()
c.kill("c")
run_node(c, "gateway", where)
back: bool = bool(eventually(lambda: node_ready(c, port), 20))
if not back:
    say(open(where + ".log").read()[-500:])
verdict(any(looks) or not back, f"old authority trusted after finish: {any(looks)}; the gateway works after a restart, with c shut down: {back}")
