"""Every device reports wild watts and totals, and has been set aside as unmeasured for a quarter of an hour. The shard's owner
is killed and a call is made. Expected: nothing is promised on them, as before (I17, I19). --control: no server is killed."""

from _adm import *

c = Cluster(shards=1, speed=15)
f = Fleet(c, feeders=1, kva=100)


def wild(d, r):
    r["power"] = random.choice([900000, 500000])
    r["drawn"] = random.randrange(10**8)


for d in f.devs:
    d.mangle = wild
c.until(START + 17 * 60)
assert len(doubts(c, "device")) == 100 and preview(c, c.soon(10), 30)["firm_kw"] < 1
owner = c.layout()[1]["f0"]
other = next(n for n in c.names if n != owner)
if not CONTROL:
    f.gateways.remove(owner)
    f.meter_on = other
    c.kill(owner)
for _ in range(8):
    time.sleep(1)
    code, e = c.api("POST", "/v1/events", dict(request_id=rid(), start=iso(c.soon(10)), duration_min=30, ask_kw_per_home=1), on=other)
    if code == 200 and e["admitted_kw"] > 1:
        verdict(True, f"{e['admitted_kw']:.0f} kW promised on devices that were set aside")
verdict(False, "every call was refused")
