#!/usr/bin/env python3
"""An event is booked for tomorrow, and told. A home then changes hands, and the event is cancelled.
Expected: whoever was told of the booking is told of the cancel, and the new account hears of the booking. With --control the home changes hands first."""

from _pay import *

c = Servers()
f = Town(c)
accounts(c, [(h, "OLD-" + h) for h in f.home])
home, r = next(iter(f.home)), Receiver(c)
if CONTROL:
    accounts(c, [(home, "NEW")])
c.wait(3)
e = c.call(START + DAY, 60, 0.5)
need(r.wait(lambda: r.of(home)), "the booking is posted")
need(accounts(c, [(home, "NEW")])[0] == 200, "the new account is imported")
c.wait(10)
need(c.cli("event", "cancel", str(e["id"]), "--yes")[0] == 0, "the event is cancelled")
c.wait(5)
told = [(p["type"], p["homes"][home]) for p in r.of(home)]
verdict(("event.booked", "NEW") not in told, f"the posts were {told}")
