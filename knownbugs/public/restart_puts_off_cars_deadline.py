#!/usr/bin/env python3
"""The hub crashes and restarts while a car is paused. Its charger accepts a TriggerMessage at once, as the standard asks, and sends the message three seconds later.
Expected: the car is due when it was. With --control the hub does not crash."""

from _charger import *


class Unhurried(Charger):
    def triggered(c, what):
        threading.Timer(3, Charger.triggered, (c, what)).start()


h, c = garage(Unhurried)
h.reporting()
need(30, lambda: h.report["due"], "the car has a deadline")
time.sleep(60)
h.cut()
h.adopted()
time.sleep(75)
before = h.next_report()
if not CONTROL:
    h.crash()
    h.run()
time.sleep(25)
after = h.next_report()
assert after["due"], after
verdict(
    after["due"] > before["due"] + 1,
    f"the car was due at {hm(60 * before['due'])} and needed {before['needs']} Wh; now it is due at {hm(60 * after['due'])} and needs {after['needs']}",
)
