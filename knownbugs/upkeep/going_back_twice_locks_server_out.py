#!/usr/bin/env python3
"""In a rotation of the authority, server c crashes just after it has followed the switch. The admin goes back twice, which ends the rotation, and then starts c again.
Expected: the second step back waits for c, or c can still return. Either way, c is ready at the end. With --control it crashes eight seconds after following."""

from _upkeep import *

c = Cluster(servers=3, shards=1, speed=0)
enrol_few(c)


def step(name):
    return c.api("POST", "/v1/cluster/keys", dict(key="authority", step=name))[0] in (200, 204)


for attempt in range(1, 2 if CONTROL else 4):  # the others may happen to ask c just before it crashes
    rotate(c, "authority", "begin")
    need(followed(c), "all have followed")
    certificate = lambda: open(c.dir + "/c/node.pem").read()
    before = certificate()
    rotate(c, "authority", "switch")
    need(eventually(lambda: certificate() != before, 20, 0.01), "c follows the switch")
    if CONTROL:
        time.sleep(8)
    c.kill("c")
    time.sleep(5)
    need(eventually(lambda: step("back"), 20, 1), "the first step back is taken")
    twice = eventually(lambda: step("back"), 8, 1)
    time.sleep(4)
    c.start("c")
    ready = eventually(lambda: c.api("GET", "/readyz", on="c", timeout=3)[0] == 200, 40)
    if twice or not ready:
        break
    rotate(c, "authority", "back")
verdict(
    not ready,
    f"attempt {attempt}: the second step back was {'taken' if twice else 'refused'} while c was down; c is {'ready' if ready else 'not ready 40 s after its start'}; {get(c, '/v1/status')['health'].get('problems')}",
)
