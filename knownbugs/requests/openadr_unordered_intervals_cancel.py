#!/usr/bin/env python3
"""An OpenADR client extends a one-hour event by a PUT that lists the added hour first, each interval with its own start. It also creates
a three-hour event whose hours are listed first, third, second.
Expected: two and three hours, or 400 with nothing changed. The control lists them in order of time."""

from rig import *
from _requests import *

c = Cluster(servers=1, speed=10)
f = Fleet(c, feeders=2, per_feeder=2)
c.wait(1)
pid = program(c)
start = c.soon(30)


def body(feeder, hours):
    return dict(
        programID=pid,
        targets=[feeder],
        intervals=[
            dict(id=h, intervalPeriod=dict(start=iso(start + 3600 * h), duration="PT1H"), payloads=level(1)) for h in (sorted(hours) if CONTROL else hours)
        ],
    )


id = create(c, body("f0", [0]))["id"]
code, _ = c.api("PUT", f"{ADR}/events/{id}", body("f0", [1, 0]))
e = actual(c, id)
say(f"the extension: HTTP {code}; the cut is {minutes_of(e)} min, cancelled: {bool(e.get('cancelled'))}")
bad = minutes_of(e) != (120 if code == 200 else 60)
code, e = c.api("POST", ADR + "/events", body("f1", [0, 2, 1]))
got = code == 201 and minutes_of(actual(c, e["id"]))
say(f"three hours: HTTP {code}; the cut is {got} min")
sys.exit(bad or code == 201 and got != 180)
