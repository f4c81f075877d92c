#!/usr/bin/env python3
"""The messaging system is busy: it takes the post of a booking, but its 200 comes after 11 seconds. The event is cancelled meanwhile. From then on the receiver answers at once.
Expected: each home that it was told is booked is also told of the cancel, or that it is free. With --control its first answer takes 8 seconds."""

from _pay import *

c = Servers(speed=20)
f = Town(c)
r = Receiver(c)
c.until(START + 180)
r.delay = 8 if CONTROL else 11
need(c.call(START + 6 * HOUR, 60, 0.8)["decision"] != "refused", "the call is admitted")
need(r.wait(lambda: r.posts), "the booking is posted")
time.sleep(1)
r.delay = 0
c.ok("POST", "/v1/events/1/changes", dict(request_id=rid(), cancel=True))
untold = lambda: [h for h in f.home if r.of(h) and r.of(h)[-1]["type"] == "event.booked"]
r.wait(lambda: not untold(), 45)
verdict(
    untold(),
    f"{len(untold())} of {len(f.home)} homes were last told that the cancelled event is booked; the posts were {[p['type'] for p in r.posts]}, and notices_failing is {'on' if 'notices_failing' in c.alarms() else 'off'}",
)
