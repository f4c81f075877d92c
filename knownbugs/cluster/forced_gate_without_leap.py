#!/usr/bin/env python3
"""b and c confirm changes while a is cut off. b returns on an earlier disk, and hears from both, but c's disk has stalled, so no leader is elected.
c is taken off the network and the gate is forced, which may lose those changes. a and b confirm another. Then c comes back.
Expected: c stops, or answers as the others do. --control takes c off the network before b starts."""

from _links import *

c = Cluster(shards=1)
c.go()
time.sleep(1)


def add(name, on):
    need(within(20, lambda: c.api("POST", "/v1/operators", dict(name=name, role="viewer"), on=on)[0] == 200), "a change")


def names(n):
    code, ops = c.api("GET", "/v1/operators", on=n, timeout=5)
    return sorted(o["name"] for o in ops if o["name"] != "admin") if code == 200 else None


def apart(n, others):
    [c.block(x, [n]) for x in others]
    c.block(n, list(others))


c.kill("b")
shutil.copytree(c.dir + "/b/store", c.tmp + "/old")
c.start("b")
c.ready()
time.sleep(1)
apart("a", "bc")
for i in range(8):
    add(f"lost-{'x' * i}", "c")
time.sleep(1)
c.kill("b")
need(within(20, lambda: not any(m.get("control") for m in members(c, "c"))), "c stepping down")
c.ok("POST", "/v1/simulation/faults", dict(fsync_ms=12000), on="c")
c.block("a", ["c"] * CONTROL)
c.block("c", ["a", "b"] * CONTROL)
shutil.rmtree(c.dir + "/b/store")
shutil.copytree(c.tmp + "/old", c.dir + "/b/store")
c.start("b")
time.sleep(3)
apart("c", "ab")
c.ok("POST", "/v1/simulation/faults", dict(fsync_ms=0), on="c")
time.sleep(5)
need(within(30, lambda: c.api("POST", "/v1/cluster/force-gate", dict(accept_loss=True), on="b")[0] == 200 and names("b") is not None, 1), "forcing the gate")
add("confirmed", "a")
need(names("a") == ["confirmed"], "the loss")
time.sleep(8)
for n in "abc":
    c.block(n, [])
wrong = None
for _ in range(20):
    time.sleep(0.5)
    said = names("c") if c.procs["c"].poll() is None else None
    if said is not None and said != ["confirmed"]:
        wrong = said
say("exits:", {n: c.procs[n].poll() for n in "abc"}, "| a:", names("a"), "| c:", wrong, "|", health(c, "a"))
for n in "abc":
    if c.procs[n].poll() is not None:
        say(n, [l[-200:] for l in log(c, n).splitlines() if not l.startswith("time=")][:2])
verdict(
    wrong is not None or any(c.procs[n].poll() is not None for n in "ab"), "c answers from the changes that were given up" if wrong else "c gave no such answer"
)
