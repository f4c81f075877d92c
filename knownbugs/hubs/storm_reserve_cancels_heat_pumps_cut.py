"""Real servers, and six homes with heat pumps. Their batteries, behind a real hub, are 30% full and charging. Their residents have raised the backup charge to 100% for a storm.
Expected: that filling is in the baseline, so the heat pumps' 6 kW are still promised. With --control they charge just as fast, and the backup charge is 30%."""

from _hubs import *
from _inverter import CHARGE, Inverter

BACKUP = 5
c = Cluster(speed=0)
f = Fleet(c, feeders=1, per_feeder=1, homes=6, kva=100, batteries=1, other=3)
h, batteries = House(3, 10), {d.id: Inverter() for d in f.devs if d.kind == "bat"}
for d in f.devs:
    d.offline = d.kind == "bat"
for v in batteries.values():
    v.wish, v.load, v.storage[CHARGE], v.storage[BACKUP] = 3000, 3000, 3000, 3000 if CONTROL else 10000
gateways = ",".join(f"127.0.0.1:{port + 3}" for port in c.port.values())
h.must("init", "--gateways", gateways, "--ca", c.dir + "/ca.pem", "--sunspec", ",".join(v.address for v in batteries.values()))
for id, v in batteries.items():
    h.must("pair", v.address + "/1/200", "--id", id, "--kw", 3, "--capacity-kwh", 10, "--password-file", h.file("password", f.pw[id]))
h.run()
for _ in range(12):
    time.sleep(6)
    for v in batteries.values():
        v.storage[CHARGE] += v.watts() // 600
start = c.soon(10)
event = c.call(start, 60, 4)
verdict(event["admitted_kw"] < 3, f"{event['decision']}, with {event['admitted_kw']} kW: {event['reason']}")
