#!/usr/bin/env python3
"""Server a, the first in the profile, restarts with its clock two hours ahead, and cannot reach the others, so it waits at its gate. b and c are well.
An operator calls an event with the usual ten minutes' notice, and opts a home out from now.
Expected: both go by the cluster's time, or are refused. In the control the clock of a is right."""

from rig import *
from _requests import *
import wallclock

c = Cluster(speed=1)
f = Fleet(c, feeders=1, per_feeder=2)
f.gateways = ["b", "c"]
f.meter_on = "b"
time.sleep(3)
c.kill("a")
c.block("b", ["a"])
c.block("c", ["a"])
time.sleep(2)
wallclock.start(c, "a", 0 if CONTROL else 7200)
assert eventually(lambda: c.api("GET", "/healthz")[0] == 200, 20) and eventually(lambda: c.ok("GET", "/v1/status", on="b")["reporting"] == 40, 40)
time.sleep(2)
now = c.now()
say(c.cli("event", "call", "--for", "1h", "--kw-per-home", "0.5", "--yes")[1])
say(c.cli("home", "opt-out", "h1", "--until", "2027-01-19")[1])
late = [round((uniso(e["call"]["start"]) - now) / 60) - 10 for e in c.ok("GET", "/v1/events", on="b")] + [
    round((uniso(o["from"]) - now) / 60) for o in c.ok("GET", "/v1/homes/h1", on="b").get("opt_outs", [])
]
say(f"the cluster's time is {hm(now)}; the cut and the opt-out begin late by {late} minutes")
sys.exit(any(abs(m) > 5 for m in late))
