#!/usr/bin/env python3
"""While c is away, a and b restart twice, and each time the gate has to be forced. Later a is missing, b's disk is put back to an earlier copy,
and the gate is forced on b and c, which confirm a change. Then a returns with the changes that were given up.
Expected: a stops or takes the others' data; b and c go on, and keep their change. --control leaves out the first two forcings."""

from _links import *

c = Cluster(shards=4)
c.go()
time.sleep(1)


def force(pair):
    for n in pair:
        c.start(n)
    need(
        within(
            40,
            lambda: (
                c.api("POST", "/v1/cluster/force-gate", dict(accept_loss=True), on=pair[0])[0] == 200
                and all(c.api("GET", "/readyz", on=n)[0] == 200 for n in pair)
            ),
            1,
        ),
        "forcing the gate",
    )
    need(within(20, lambda: all(x.get("owner") for x in c.ok("GET", "/v1/cluster", on=pair[0])["shards"])), "owners")


def add(name, on):
    need(within(20, lambda: c.api("POST", "/v1/operators", dict(name=name, role="viewer"), on=on)[0] == 200), "a change")


for n in "abc":
    c.kill(n)
shutil.copytree(c.dir + "/b/store", c.tmp + "/old")
if CONTROL:
    [c.start(n) for n in "abc"]
    c.ready()
    c.kill("c")
else:
    force("ab")
    c.kill("a")
    c.kill("b")
    force("ab")
add("given-up", "a")
time.sleep(1)
c.kill("a")
c.kill("b")
shutil.rmtree(c.dir + "/b/store")
shutil.copytree(c.tmp + "/old", c.dir + "/b/store")
force("bc")
add("confirmed", "b")
time.sleep(1)
c.start("a")
seen = set()
for _ in range(30):
    time.sleep(0.5)
    for n in "abc":
        if c.procs[n].poll() is None and c.api("GET", "/readyz", on=n, timeout=2)[0] == 200:
            code, ops = c.api("GET", "/v1/operators", on=n, timeout=2)
            if code == 200:
                seen.add((n, *sorted(o["name"] for o in ops if o["name"] != "admin")))
stopped = [n for n in "abc" if c.procs[n].poll() is not None]
say("stopped:", stopped, "| answers:", sorted(seen))
for n in stopped:
    say(n, log(c, n).splitlines()[-1][-220:])
verdict(set(stopped) - {"a"} or any(s[1:] != ("confirmed",) for s in seen), f"after a returned, {stopped or 'none'} stopped")
