#!/usr/bin/env python3
"""Two OpenADR events of an hour are created with a start that has seconds, as "now plus three hours" gives. PUTs move one an hour
earlier and the other 20 minutes earlier. Expected: 409, and both stand. The fault: 200; the first is cancelled, the second loses 20 minutes.
The control starts them on a whole minute."""

from rig import *
from _requests import *

c = Cluster(servers=1, speed=10)
f = Fleet(c, feeders=1, per_feeder=2)
c.wait(1)
pid, faulty = program(c), False
for hours, earlier in (3, 60), (8, 20):
    start = c.soon(60 * hours) + (0 if CONTROL else 30)
    id = create(c, event(pid, start, 60))["id"]
    code, _ = c.api("PUT", f"{ADR}/events/{id}", event(pid, start - 60 * earlier, 60))
    e = actual(c, id)
    say(f"{earlier} minutes earlier: {code}; the event starts {e['call']['start']}, lasts {minutes_of(e)} minutes, cancelled: {bool(e.get('cancelled'))}")
    faulty |= code != 409 or minutes_of(e) != 60
sys.exit(faulty)
