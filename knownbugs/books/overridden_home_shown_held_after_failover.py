#!/usr/bin/env python3
"""A home's view says whether it is held. A resident overrides, the note is recorded, and the device goes offline. Then the server is killed and started again.
Expected: the view still says that the home is overridden, and not held. With --control the server keeps running."""

from _books import *

c = Servers()
f = Town(c)
start, end = event(c, 30)
d = f.cut(start, 30)[0]
c.until(start + 60)
f.override(d)
c.wait(3)
need(d.recorded, "the override is recorded")
d.offline = True
c.wait(1)
view = lambda: c.get("/v1/homes/" + d.home)["devices"][0]
say(view()["summary"])
if not CONTROL:
    c.restart()
c.wait(3)
verdict(view().get("course", {}).get("held"), view()["summary"])
