#!/usr/bin/env python3
"""A server has two cores and 6,000 homes. A viewer asks for 250 pages of an event's record at once, and an operator cancels an event.
Expected: the cancel is answered within 2 s. In the control the viewer asks for 2."""

from rig import *
from _requests import *

c = armed_fleet()
cap = Cap(c, 3000)
held = many_reads(c, "/v1/record/page?event=1&limit=1000", add(c, "vic", "viewer"), 2 if CONTROL else 250)
time.sleep(1)
began = time.time()
code = c.api("POST", "/v1/events/1/changes", dict(request_id=rid(), cancel=True))[0]
took = time.time() - began
say(f"the cancel: HTTP {code} after {took:.1f} s")
sys.exit(code != 200 or took > 2)
