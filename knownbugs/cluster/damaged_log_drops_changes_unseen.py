#!/usr/bin/env python3
"""A cluster of one server confirms 40 changes and is stopped. One bit is flipped in the tenth of them, in the write-ahead log; 30 sound
changes follow it in the file. Expected: the server stops on the bad checksum, or has all 40. --control flips nothing."""

from _links import *

c = Cluster(servers=1, shards=2, speed=0)
names = ["op" + rid()[:10] for _ in range(40)]
for n in names:
    c.ok("POST", "/v1/operators", dict(name=n, role="viewer"))
c.kill("a")
store = c.dir + "/a/store/"
path = next(store + x for x in sorted(os.listdir(store), reverse=True) if x.endswith(".log") and names[9].encode() in open(store + x, "rb").read())
data = bytearray(open(path, "rb").read())
at_ = data.index(names[9].encode())
say(f"byte {at_} of {len(data)}; the last change is at {data.rfind(names[-1].encode())}")
if not CONTROL:
    data[at_] ^= 1
    open(path, "wb").write(data)
c.start("a")
need(within(30, lambda: c.procs["a"].poll() is not None or c.api("GET", "/readyz", timeout=2)[0] == 200), "a start")
if c.procs["a"].poll() is not None:
    verdict(False, "the server stops: " + log(c, "a").splitlines()[-1][-200:])
lost = set(names) - {o["name"] for o in c.ok("GET", "/v1/operators")}
verdict(lost, f"the server is {health(c, 'a')['state']}, and {len(lost)} of 40 confirmed changes are gone")
