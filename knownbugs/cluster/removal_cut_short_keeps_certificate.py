#!/usr/bin/env python3
"""`cluster remove c` is accepted, and the server that was asked crashes while c is leaving. The removal finishes by itself and c exits with 3.
Then c is started with its store moved aside, as its own message advises. Expected: it exits with 3 again, since its certificate is revoked.
--control lets the request finish."""

from _links import *

c = Cluster(servers=5, shards=32)
c.go()
time.sleep(2)
answer = []
asking = background(lambda: answer.append(c.api("DELETE", "/v1/cluster/members/c", on="a")))
leaving = lambda: not any(m["name"] == "c" and m["voter"] for m in members(c, "b"))
need(within(20, leaving, 0.005), "the removal being accepted")
if CONTROL:
    asking.join()
c.kill("a")
asking.join()
say("the request got", answer[0][0])
c.start("a")
c.ready(["a", "b"])
need(within(40, lambda: c.procs["c"].poll() is not None and "c" not in [m["name"] for m in members(c, "b")]), "the removal finishing")
say("c has left, and exited with", c.procs["c"].poll())
time.sleep(10)
os.rename(c.dir + "/c/store", c.tmp + "/aside")
c.start("c")
back = within(20, lambda: any(m["name"] == "c" and m["voter"] for m in members(c, "b")))
verdict(back, "the removed server is a voter again, with no invitation" if back else f"the removed server stays out, status {c.procs['c'].poll()}")
