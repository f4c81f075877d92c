#!/usr/bin/env python3
"""A server has 1 GiB and 6,000 homes, 20 to a transformer, and is killed past that memory. A viewer asks for 800 pages of an event's record at once.
Expected: it refuses some, and lives. In the control the viewer asks for 8."""

from rig import *
from _requests import *

c = armed_fleet()
cap = Cap(c)
held = many_reads(c, "/v1/record/page?event=1&limit=1000", add(c, "vic", "viewer"), 8 if CONTROL else 800)
eventually(lambda: cap.killed, 25)
say(f"most memory {cap.peak} MiB; killed: {bool(cap.killed)}")
sys.exit(bool(cap.killed))
