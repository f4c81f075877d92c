#!/usr/bin/env python3
"""`kind=override` lists each override once for its home. A home has two heaters, and one is offline when the resident overrides both at once.
An operator then releases the home, and after that the second heater's note arrives. Expected: one override by the resident. With --control both heaters are online."""

from _books import *

c = Servers()
f = Town(c, kva=100)
one = f.home["h0"]
two = f.add("h0-second", "h0", "resistance")
start, end = event(c, 30, 1.5)
c.until(start + 60)
two.offline = not CONTROL
c.wait(1)
f.override(one)
f.override(two)
c.wait(3)
c.release("h0", force=True)
c.wait(2)
two.offline = False
c.wait(4)
need(two.recorded, "the second note is recorded")
notes = [(e["device"], iso(e["note"]["at"] / 1000)) for e in c.record(event=1, kind="override") if "note" in e]
verdict(len(notes) != 1, f"the resident's one override is listed as {notes}")
