#!/usr/bin/env python3
"""A PUT changes an OpenADR event's name and priority. Reads show the new values with the old modificationDateTime,
so a client that polls for changes by that time never sees them. Expected: the time moves on.
With --control the PUT also extends the event."""

from _field import *

c = Cluster(servers=1)
f = Fleet(c, feeders=1, per_feeder=1, homes=10)
c.wait(3)
R = "/openadr3/3.1.0"
code, program = c.api("POST", R + "/programs", {"programName": "p"})
assert code == 201, program
body = {
    "programID": program["id"],
    "eventName": "first",
    "priority": 5,
    "intervalPeriod": {"start": iso(c.soon(60)), "duration": "PT30M"},
    "intervals": [{"id": 0, "payloads": [{"type": "SIMPLE", "values": [1]}]}],
}
code, before = c.api("POST", R + "/events", body)
assert code == 201, before
c.wait(2)
body.update(eventName="second", priority=1)
if CONTROL:
    body["intervalPeriod"]["duration"] = "PT45M"
c.ok("PUT", f"{R}/events/{before['id']}", body)
after = c.ok("GET", f"{R}/events/{before['id']}")
assert (after["eventName"], after["priority"]) == ("second", 1), after
verdict(
    uniso(after["modificationDateTime"]) <= uniso(before["modificationDateTime"]),
    f"modified at {before['modificationDateTime']}, and after the edit at {after['modificationDateTime']}",
)
