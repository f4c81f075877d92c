#!/usr/bin/env python3
"""An inverter gets another address. The hub's status says to check --sunspec, so the installer runs init with the new one.
Expected: the paired battery is reached again, or init refuses and says to pair it anew. With --control it keeps its address."""

from _inverter import *

h, v = Home(5, 10), Inverter()
h.init("--sunspec", v.address)
h.pair("Battery")
h.run()
h.reporting()
if not CONTROL:
    v.leave()
    v.listen()
time.sleep(5)
say(h.status())
code, said = h.hub("init", "--sunspec", v.address)
say(said)
if code:
    assert not CONTROL and "pair" in said, said
    verdict(False, "init is refused")
v.wish = 3000
reached = within(45, lambda: h.report["power"] == 3000)
verdict(not reached, f"the inverter is at {v.address}; {h.status()}")
