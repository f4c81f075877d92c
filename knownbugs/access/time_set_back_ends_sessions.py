#!/usr/bin/env python3
"""An admin signs in for 12 hours. The time is set 13 hours back by mistake, and put right 20 seconds later.
Expected (access.md): the session works for 12 hours. With --control the time is set to what it is."""

from _access import Provider
from _replicas import *

c = DayOld(servers=1, shards=1, speed=1)
p = Provider(c)
p.install("--session-hours", "12")
token = p.sign_in(email="ann@example.com", groups=["admins"])[1]["token"]
for back in (0 if CONTROL else 13 * 3600, 0):
    code, text = c.cli("cluster", "set-time", "--to", iso(int(c.now() - back)), "--yes")
    need(code == 0, text)
    time.sleep(20)
code = c.api("GET", "/v1/events", token=token)[0]
verdict(code == 401, f"40 seconds after the sign-in, a request gets {code}")
