#!/usr/bin/env python3
"""A programme allows one event a day. A cut of two hours is booked, and a backup is taken. Five minutes into the cut the disks are lost, and the backup is restored. The operator confirms the event, as the runbook says.
Expected: the rest of the cut is admitted, and each home has used one event. With --control the restore comes before the cut begins."""

from _pay import *

c = Servers()
f = Town(c)
programme(c, max_events_per_day=1)
start, end = event(c, 120, 0.6, notice=40 if CONTROL else 5)
backup(c)
if not CONTROL:
    c.until(start + 300)
restore(c)
c.wait(8)
rest = c.ok("POST", "/v1/events/1/changes", dict(request_id=rid(), confirm=True))["event"]
c.wait(2)
used = max(c.get("/v1/homes/" + h)["season"]["events"] for h in f.home)
say(rest.get("reason", ""))
verdict(
    rest["decision"] == "refused" or used != 1,
    f"the remaining {rest['call']['duration_min']} minutes are {rest['decision']}, with {rest['admitted_kw']} of 24 kW; a home has used {used} event",
)
