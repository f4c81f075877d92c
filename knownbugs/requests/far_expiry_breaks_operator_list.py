#!/usr/bin/env python3
"""An admin adds an operator whose token expires at 9999-12-31T23:59:59-05:00, a usual way to write "never". Then the operators are listed.
Expected: 400 for the first, or a list. The control writes the year 2099."""

from rig import *
from _requests import *

c = Cluster(servers=1, speed=1)
code, made = c.api("POST", "/v1/operators", dict(name="derms", role="operator", expires=("2099" if CONTROL else "9999") + "-12-31T23:59:59-05:00"))
say("adding: HTTP", code)
answers = [c.api("GET", "/v1/operators")] + ([c.api("GET", "/v1/me", token=made["token"])] if code == 200 else [])
say("the list, and their /v1/me:", [a if a[0] != 200 else 200 for a in answers])
sys.exit(any(a[0] != 200 for a in answers))
