#!/usr/bin/env python3
"""An OpenADR event is suspended by a restore, and the control room confirms it. Homes are cut. Its OpenADR client then reads it and
its report, posts an overlapping event of another priority, and shortens it.
Expected: the cut and its report show, the other priority gets 409, and the shortening is made. The control has no restore."""

from rig import *
from _requests import *

c = Cluster(servers=1, speed=30)
f = Fleet(c, feeders=1)
c.wait(3)
pid = program(c)
start = c.soon(16)
body = event(pid, start, 120, priority=1)
id = create(c, body)["id"]
live = id
if not CONTROL:
    backup(c)
    restore(c)
    c.wait(5)
    e = c.ok("POST", f"/v1/events/{id}/changes", dict(request_id=rid(), confirm=True))["event"]
    live = e["id"]
    assert e["admitted_kw"] > 0, e
c.until(start + 600)
faults = []
assert c.ok("GET", f"/v1/events/{live}/reduction")["cut_kwh"] > 0
listed = c.ok("GET", ADR + "/events")
spans = [e["intervalPeriod"]["duration"] for e in listed]
say("OpenADR lists", spans, "while the cut is", minutes_of(actual(c, live)), "min")
if set(spans) <= {"PT0M", "PT0S"}:
    faults.append("no cut shows")
kwh = -sum(p["values"][0] for r in c.ok("GET", ADR + "/reports") for i in r["resources"][0]["intervals"] for p in i["payloads"] if p["type"] == "DELTA_USAGE")
say(f"its report has {kwh:.1f} kWh; the dispatcher's has {c.ok('GET', f'/v1/events/{live}/reduction')['cut_kwh']:.1f}")
if kwh <= 0:
    faults.append("an empty report")
code = c.api("POST", ADR + "/events", event(pid, start + 1800, 30, priority=0))[0]
say("another priority over it: HTTP", code)
if code == 201:
    faults.append("priorities add up")
say("shortening to 60 min:", str(c.api("PUT", f"{ADR}/events/{listed[-1]['id']}", event(pid, start, 60, priority=1)))[:200])
if uniso(actual(c, live)["end"]) != start + 3600:
    faults.append("it cannot be shortened")
say("faults:", faults)
sys.exit(bool(faults))
