#!/usr/bin/env python3
"""A profile goes by a proxy, whose sign-in has run out, so that it redirects every request to its sign-in page. An operator excludes a home on medical grounds, and freezes.
Expected: each command fails, or its change is made. In the control the proxy passes requests on."""

from rig import *
from _requests import *

c = Cluster(servers=1, speed=1)
enrol(c)
c.go()
proxy = Proxy(c, rule=lambda method, path: "pass" if CONTROL else "login")
commands = [spawn(c, *args, "--server", proxy.url) for args in (["home", "medical", "h1"], ["freeze"])]
for p in commands:
    say(p.communicate()[0].decode().strip(), "-> exit", p.returncode)
made = [bool(c.ok("GET", "/v1/homes/h1").get("medical")), c.ok("GET", "/v1/status")["freeze"]["frozen"]]
say("medical, frozen:", made)
sys.exit(any(p.returncode == 0 and not done for p, done in zip(commands, made)))
