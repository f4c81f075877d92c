#!/usr/bin/env python3
"""A rotation of the devices' secret is begun while a is down. Then c goes missing, b comes back with an old copy of its store/, and the gate is forced, which loses that step.
Expected: the servers agree. Each accepts the passwords that the devices still have, and both export the same ones. With --control, b keeps its own store/."""

from _upkeep import *

c = Cluster(servers=3, shards=1, speed=0)
enrol_few(c, 20)
old = {f"d{i}": password(c, f"d{i}") for i in range(20)}


def begin(on):
    c.ok("POST", "/v1/cluster/keys", dict(key="devices", step="begin"), on=on)
    time.sleep(5)


lose_with_forced_gate(c, begin)


def look():
    return [sum(accepted(c, d, pw, c.port[n] + 3) for d, pw in old.items()) for n in "ab"], password(c, "d0", on="a") == password(c, "d0", on="b")


time.sleep(5)
good = eventually(lambda: look() == ([20, 20], True), 20, 1)
taken, same = look()
verdict(
    not good,
    f"the secret is {get(c, '/v1/cluster/keys')['devices']}; of 20 devices, a lets in {taken[0]} and b {taken[1]}; a and b export {'the same' if same else 'different'} passwords",
)
