#!/usr/bin/env python3
"""An OpenADR PUT of 12 KB, within the 32 KiB allowed, extends an event. It has a long text of angle brackets, which grow sixfold when stored.
Expected: 200 and the extension, or a refusal and no change. The control has letters in that text."""

from rig import *
from _requests import *

c = Cluster(servers=1, speed=10)
f = Fleet(c, feeders=1, per_feeder=2)
c.wait(1)
pid = program(c)
start = c.soon(30)
id = create(c, event(pid, start, 60))["id"]
code, answer = c.api(
    "PUT", f"{ADR}/events/{id}", event(pid, start, 120, reportDescriptors=[dict(payloadType="DEMAND", note=("x" if CONTROL else "<") * 12000)])
)
got = minutes_of(actual(c, id))
say(f"HTTP {code} {answer.get('detail', '')}; the cut is {got} min")
sys.exit(got != (120 if code == 200 else 60))
