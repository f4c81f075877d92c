#!/usr/bin/env python3
"""Four thermostats report in Fahrenheit, which the dispatcher converts, and stand at the frost setting of 40 F (4.4 C). A home set below
13.5 C must get no plan. They are read as 40 C, and are held with a floor of 1.9 C. Control: they are set to 45 F."""

from _homes import *


def prepare(d):
    if int(d.home[1:]) < 4:
        d.temp = d.twin = d.setpoint = ((45 if CONTROL else 40) - 32) / 1.8
        d.mangle = lambda d, r: r.update(indoor=round(d.temp * 180 + 3200), setpoint=round(d.setpoint * 1.8 + 32) * 100)


c = Cluster(servers=1, speed=60, shards=1)
f = Homes(c, feeders=1, per_feeder=2, prepare=prepare)
c.wait(6)
start = c.soon(10)
c.call(start, 120, 1.2)
c.wait(6)
assert any(d.plans for d in f.devs[4:]), "the event holds nobody"
held = [(d, p) for d in f.devs[:4] for p in d.plans[-1:] if holds(p, start, start + 7200)]
view = f.view(f.devs[0])
verdict(
    held,
    f"{len(held)} of 4 homes set to {f.devs[0].setpoint:.1f} C are to be held, with floors of {[round(d.setpoint - p['floor'] / 100, 1) for d, p in held]} C; "
    f"the view says {view.get('setpoint_c')} C; named: {f.doubts()}",
)
