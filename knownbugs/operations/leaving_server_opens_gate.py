#!/usr/bin/env python3
"""Server a stops answering just as c is being removed, so the removal waits, and b and c confirm a medical exclusion. Then all lose power,
b alone comes back on a slightly older copy of its disk, and c is the last to start. Expected: a and b stay gated until c is heard, and the
exclusion is there. The control leaves the removal out."""

from _ops import *


def stalled_removal(delay):
    c = Cluster(servers=3, shards=1, speed=0)
    enrol_few(c)
    for n in "ab":
        c.ok("PUT", f"/v1/cluster/members/{n}/drain")
    assert eventually(lambda: c.layout()[0] == "c")
    time.sleep(1.5)
    c.ok("DELETE", "/v1/cluster/members/b/drain")
    time.sleep(0.3)
    c.procs["a"].send_signal(signal.SIGSTOP)
    time.sleep(delay)
    asked = None if CONTROL else c.api("DELETE", "/v1/cluster/members/c", on="b", timeout=3)
    time.sleep(3)
    works = c.api("PUT", "/v1/homes/h1/medical", {}, on="b", timeout=4)[0]
    say(f"removal {delay} s after a stood still:", "left out" if CONTROL else asked[0] or "still waiting", "; a change gets", works)
    if works in (200, 204) and (CONTROL or asked[0] == 0):
        return c
    c.close()


c = next(filter(None, map(stalled_removal, (0.2, 0.25, 0.15, 0.3, 0.2, 0.1))), None)
assert c, "the removal never stalled"
time.sleep(1)
c.procs["b"].send_signal(signal.SIGSTOP)
time.sleep(0.05)
shutil.copytree(store(c, "b"), c.tmp + "/old")
c.procs["b"].send_signal(signal.SIGCONT)
time.sleep(1)
c.ok("PUT", "/v1/homes/h0/medical", {}, on="b")
medical = lambda: c.api("GET", "/v1/homes/h0", on="a", timeout=5)
say("confirmed; h0 reads medical =", c.ok("GET", "/v1/homes/h0", on="b").get("medical"))
kill_all(c)
shutil.rmtree(store(c, "b"))
os.rename(c.tmp + "/old", store(c, "b"))
c.start("a")
c.start("b")
opened = eventually(lambda: c.api("GET", "/readyz", on="a", timeout=3)[0] == 200, 10)
say("a and b opened their gates without c, and unforced:", opened)
c.start("c")
c.ready(["a", "b"])
time.sleep(3)
assert eventually(lambda: medical()[0] == 200)
kept = bool(medical()[1].get("medical"))
say("with c started again: h0 medical =", kept, "; alarms", c.alarms(), "; exit status of c", c.procs["c"].poll())
sys.exit(not kept)
