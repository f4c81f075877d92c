#!/usr/bin/env python3
"""An event is recovering while it holds any home. One held home goes offline. Then every home is released, and the cut is cancelled. The offline one hears neither, and stays held.
Expected: the event counts it as held, and is not `ended`. With --control that home is not released."""

from _books import *

c = Servers()
f = Town(c, per_feeder=1, kva=150)
start, end = event(c, 60)
d = f.cut(start, 30)[0]
d.offline = True
c.until(start + 120)
for x in f.devs:
    if x is not d or not CONTROL:
        c.release(x.home, force=True)
c.ok("POST", "/v1/events/1/changes", dict(request_id=rid(), cancel=True))
c.wait(5)
need(d.cap(int(c.now() // 60)) == 0, "the home is held")
status = c.get("/v1/events/1")
say(c.get("/v1/homes/" + d.home)["devices"][0]["summary"], status.get("outstanding"))
verdict(
    status["event"]["phase"] == "ended" or not status["homes"]["held"], f"the event is {status['event']['phase']}, with {status['homes']['held']} homes held"
)
