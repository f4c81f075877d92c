#!/usr/bin/env python3
"""An OpenADR event is three hours ahead. A PUT brings it forward to "now" (year 0001), for 60 minutes; a second asks for now, for 120.
Expected: 409, as for any other start. The fault: 200, nobody is cut now, and the second extends the evening's cut instead.
The control writes the present time out."""

from rig import *
from _requests import *

c = Cluster(servers=1, speed=10)
f = Fleet(c, feeders=1, per_feeder=2)
c.wait(1)
pid = program(c)
id = create(c, event(pid, c.soon(180), 60))["id"]
codes = []
for minutes in 60, 120:
    codes.append(c.api("PUT", f"{ADR}/events/{id}", event(pid, c.soon(3) if CONTROL else NOW, minutes))[0])
    e = actual(c, id)
    say(f"at {hm(c.now())}, now for {minutes} minutes: {codes[-1]}; the cut is from {e['call']['start']} for {minutes_of(e)} minutes")
sys.exit(codes != [409, 409])
