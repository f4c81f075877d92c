"""A feeder's devices lose their links. Four minutes later the owner of its shard is killed, and a call is made at once.
Expected: nothing is promised on devices that have been silent for four minutes (L9). --control: no server is killed."""

from _adm import *

c = Cluster(shards=1, speed=5)
f = Fleet(c)
c.wait(1.3)
offline(f.on("f1"))
c.wait(4)
before = preview(c, c.soon(10), 60, 1, scope=["f1"])["firm_kw"]
owner = c.layout()[1]["f1"]
other = next(n for n in c.names if n != owner)
if not CONTROL:
    c.kill(owner)
call = dict(request_id=rid(), start=iso(c.soon(10)), duration_min=60, ask_kw_per_home=1, scope=["f1"])
while (a := c.api("POST", "/v1/events", call, on=other))[0] != 200:
    time.sleep(0.1)
e = a[1]
say("the preview before offered", before, "kW; the call was", e["decision"], e.get("reason", ""))
verdict(e["admitted_kw"] > 1, f"{e['admitted_kw']:.1f} kW promised on 100 homes that have been silent for four minutes")
