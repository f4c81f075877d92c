#!/usr/bin/env python3
"""c moves to a new address, and b is replaced by a server at the address that c had. Later a and c confirm a change while b is stopped.
All stop. a comes back on an earlier copy of its disk, with b; c is slow to start. Nothing is forced, and one old disk of three is a minority.
Expected: a and b wait for c, and the change survives. --control gives the new b an address that nobody had."""

from _links import *

c = Cluster(shards=2)
c.go()
time.sleep(1)
whole = lambda: need(within(30, lambda: health(c, "a")["state"] == "healthy"), "a whole cluster")


def add(name):
    need(within(20, lambda: c.api("POST", "/v1/operators", dict(name=name, role="viewer"), on="a")[0] == 200), "a change")


def names(n):
    code, ops = c.api("GET", "/v1/operators", on=n, timeout=5)
    return sorted(o["name"] for o in ops) if code == 200 else None


c.kill("a")
shutil.copytree(c.dir + "/a/store", c.tmp + "/old")
c.start("a")
c.ready()
whole()
c.kill("c")
path = c.dir + "/c/config.json"
config = json.load(open(path))
freed = c.port["c"]
c.port["c"] += 10
for i, key in enumerate(("peer", "relay", "api", "mqtt")):
    config[key] = f"127.0.0.1:{c.port['c'] + i}"
json.dump(config, open(path, "w"))
c.start("c")
c.ready()
whole()
time.sleep(1)
c.kill("b")
shutil.rmtree(c.dir + "/b")
time.sleep(3)
invite(c, "b", port=freed + 20 * CONTROL)
c.start("b")
c.ready()
whole()
time.sleep(2)
c.kill("b")
add("confirmed")
time.sleep(1)
c.kill("a")
c.kill("c")
shutil.rmtree(c.dir + "/a/store")
shutil.copytree(c.tmp + "/old", c.dir + "/a/store")
c.start("a")
c.start("b")
opened = within(12, lambda: names("a"))
say("without c:", names("a") if opened else "the gate stays shut")
if opened:
    add("later")
c.start("c")
within(15, lambda: names("c") or c.procs["c"].poll() is not None)
time.sleep(3)
answers = {n: names(n) for n in "abc"}
say("with c:", answers, "| c exited with", c.procs["c"].poll(), "|", health(c, "a"))
need(answers["a"], "an answer")
if c.procs["c"].poll() is not None:
    say([l for l in log(c, "c").splitlines() if not l.startswith("time=")][:2])
lost = [n for n, a in answers.items() if a and "confirmed" not in a]
verdict(lost, f"the confirmed change is gone on {lost}" if lost else "the change has survived")
