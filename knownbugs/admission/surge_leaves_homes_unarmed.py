"""Ten feeders of 20 homes are out of touch when an event is called, and reconnect together a few minutes later. Expected: the
devices of every feeder are armed within a minute (L11); the script allows three. --control: the feeders return one at a time."""

from _adm import *

c = Cluster(shards=1, speed=8)
f = Fleet(c, feeders=11, per_feeder=1, homes=20)
c.wait(1)
away = [f.on(f"f{i}") for i in range(1, 11)]
for devs in away:
    offline(devs)
c.wait(1.5)
e = c.call(c.soon(25), 60, 1.2)
c.wait(2.5)
say(e["decision"], e["admitted_kw"])
for devs in away:
    offline(devs, False)
    if CONTROL:
        c.wait(0.4)
c.wait(3)
armed = [sum(d.plan is not None for d in devs) for devs in away]
say("armed on each feeder, three minutes after the last came back:", armed, "connected:", sum(d.sock is not None for d in f.devs))
verdict(min(armed) == 0, f"{armed.count(0)} of 10 feeders have no home armed")
