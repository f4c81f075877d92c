"""An event has two feeders of 200 homes. Three homes are then enrolled on f1, and all of f0's are medically excluded.
Expected: f1, which has the room, makes up for f0 (C14). --control: no home is enrolled."""

from _adm import *

c = Cluster(speed=90)
f = Fleet(c, per_feeder=10, kva=75)
c.wait(5)
start = c.soon(10)
e = c.call(start, 60, 0.4)
if not CONTROL:
    assert c.upload("fleet", homes="home_id,transformer_id,medical\n" + "\n".join(f"new{i},t1{i},no" for i in range(3)))[0] == 200
medical(c, f.on("f0"))
c.until(start + 3000)
true = f.cut_kw(start + 900, start + 3000, f.on("f1"))
say("shortfall", status(c, 1)["event"].get("shortfall"))
verdict(true < 0.72 * e["admitted_kw"], f"{e['admitted_kw']:.0f} kW admitted; from the 15th minute on f1 gave {true:.0f}")
