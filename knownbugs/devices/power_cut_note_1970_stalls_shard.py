#!/usr/bin/env python3
"""In an event, thermostats whose real-time clock had been reset report a power cut that began on 1 January 1970. The notes should be recorded and
cost nothing: the shard should go on answering. Each costs it a third of a second or more, so 30 are sent, to stand clear of a busy machine.
The script times reads of another home. Control: the power cut began ten minutes ago."""

from _homes import *

c = Cluster(servers=1, speed=30, shards=1)
f = Homes(c, feeders=1, per_feeder=2)
c.wait(3)
c.call(c.soon(4), 60, 1)
c.wait(5)
f.do(lambda: [f.note(d, POWER_CUT, c.now() - 600 if CONTROL else 3600, int(c.now() // 60)) for d in f.devs[:30]])
end, worst = c.now() + 180, 0
while c.now() < end:
    began = time.time()
    c.api("GET", "/v1/homes/h39", timeout=40)
    worst = max(worst, time.time() - began)
    time.sleep(0.05)
verdict(worst > 2, f"the slowest read of another home took {worst:.2f} s")
