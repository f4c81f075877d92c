#!/usr/bin/env python3
"""An OpenADR event "now" has three equal intervals of 30 minutes. The server shows it as one interval of PT90M. A PUT renames it, gives
the intervalPeriod exactly as shown, and leaves the intervals out. Expected: 90 minutes still. The fault: it is extended to 270.
A second event gets a PUT with the intervals as shown and no period, and is shortened to 30. The control creates them with one interval."""

from rig import *
from _requests import *

c = Cluster(servers=1, speed=10)
f = Fleet(c, feeders=2, per_feeder=2)
c.wait(1)
pid, parts, faulty = program(c), 1 if CONTROL else 3, False
for feeder, echoed in ("f0", "intervalPeriod"), ("f1", "intervals"):
    id = create(
        c,
        dict(
            programID=pid,
            targets=[feeder],
            intervalPeriod=dict(start=NOW, duration=f"PT{90 // parts}M"),
            intervals=[dict(id=i, payloads=level(1)) for i in range(parts)],
        ),
    )["id"]
    shown = c.ok("GET", f"{ADR}/events/{id}")
    assert minutes_of(actual(c, id)) == 90
    code, _ = c.api("PUT", f"{ADR}/events/{id}", {"programID": pid, "eventName": "renamed", echoed: shown[echoed]})
    minutes = minutes_of(actual(c, id))
    say(f"shown as {shown['intervalPeriod']} in {len(shown['intervals'])} interval; a PUT with that {echoed} got {code}, and the cut lasts {minutes} minutes")
    faulty |= minutes != 90
sys.exit(faulty)
