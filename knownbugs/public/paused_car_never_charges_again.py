#!/usr/bin/env python3
"""Some chargers end their transaction when a profile gives 0 A, and then show Finishing until their central system starts another.
Expected: once the home is released, the car charges again. With --control the charger only suspends."""

from _charger import *


class Ending(Charger):
    def tick(c):
        if c.session and not c.offered() and not CONTROL:
            c.stop()


h, c = garage(Ending)
h.reporting()
h.cut()
h.adopted()
need(40, lambda: c.watts() < 2000, "the car is held")
time.sleep(15)
h.release()
charges = within(150, lambda: c.watts() > 7000)
verdict(not charges, f"after the release the car draws {c.watts():.0f} W, and the charger shows {c.status()}; {h.status()}")
