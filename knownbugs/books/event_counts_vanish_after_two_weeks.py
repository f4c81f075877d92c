#!/usr/bin/env python3
"""The record is kept for ever, and an event's page says how many homes were planned, armed and overrode. It is read again 16 days after the event.
Expected: the same counts, or none shown. With --control it is read after 2 days."""

from _books import *

c = Servers()
f = Town(c)
start, end = event(c, 10)
c.until(start + 120)
f.override(f.cut(start, 10)[0])
c.until(end + 7 * 60)
keys = "planned", "armed", "overriding"
before = {k: c.counts()[k] for k in keys}
f.skip(end + (2 if CONTROL else 16) * 86400)
c.final()
c.wait(23)
after = c.get("/v1/events/1").get("homes") or {}
say(c.cli("event", "show", "1")[1])
verdict(
    any(after.get(k, before[k]) != before[k] for k in keys),
    f"the event had {before}, and now has {after}; its record has {len(c.record(event=1, kind='override'))} override",
)
