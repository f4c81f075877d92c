#!/usr/bin/env python3
"""Every change to a home is in its record, with its author. An import removes h1, an operator unenrols it, and a later import lists it as active.
The operator's act keeps the home out. Expected: that act is in the record, or it has no effect. With --control the operator acts before the first import."""

from _books import *

c = office()
unenrol = lambda: say("unenrol:", c.api("DELETE", "/v1/homes/h1"))
if CONTROL:
    unenrol()
c.load(homes="home_id,status\nh1,removed")
if not CONTROL:
    unenrol()
say(c.load(homes="home_id,status\nh1,active").get("overruled_rows"))
out = not c.listed("homes", "home_id")["h1"]["in_force"]["enrolled"]
acts = [e for e in c.record(home="h1") + c.record() if e.get("action", {}).get("verb") == "unenrol"]
say("\n".join(l["text"] for l in c.get("/v1/homes/h1/story")["lines"]))
verdict(out and not acts, f"the home stays out: {out}; entries for the unenrolment: {len(acts)}")
