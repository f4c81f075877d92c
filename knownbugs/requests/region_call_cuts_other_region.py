#!/usr/bin/env python3
"""One feeder has t0 in the region north and t1 in south, which the import takes with no note. An event is called for north.
Expected: the import is refused, or only north's 20 homes get plans. The fault: the event says 20 homes, and south's are held off too.
The control gives each region a feeder of its own."""

from rig import *
from _requests import *

c = Cluster(servers=1, speed=30)
f = Fleet(c, feeders=2 if CONTROL else 1, per_feeder=1 if CONTROL else 2)
c.wait(1)
code, answer = c.upload("fleet", transformers="transformer_id,region\nt0,north\nt1,south")
if code in (400, 428):
    say("the import is refused:", answer)
    sys.exit(0)
assert code == 200, answer
say("the fleet:", [(x["name"], x.get("region"), x["homes"]) for x in c.ok("GET", "/v1/fleet")["feeders"]], "; notes:", answer.get("notes"))
start = c.soon(6)
e = c.call(start, 20, 1, scope=["north"])
c.until(start + 600)
held = {t: sum(d.held_off(start, start + 600) > 0 for d in f.by_t[t]) for t in f.by_t}
say(f"the event has {e['homes']} homes, asks {e['asked_kw']} kW and is admitted at {e['admitted_kw']}; counts {c.ok('GET', '/v1/events/1')['homes']}")
say(
    f"held off: {held['t0']} homes in north, {held['t1']} in south; true cut {f.cut_kw(start, start + 600):.1f} kW; passwords exported for north:",
    len(c.ok("POST", "/v1/credentials", dict(scope=["north"]))),
)
assert held["t0"]
sys.exit(held["t1"] > 0)
