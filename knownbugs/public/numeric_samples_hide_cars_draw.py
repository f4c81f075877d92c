#!/usr/bin/env python3
"""A charger writes its samples' values as JSON numbers. In a turn of 1.44 kW after a pause, it draws all of its 7.2 kW, and its samples say so.
Expected: the dispatcher is told the true draw. With --control the values are strings."""

from _charger import *


class Numeric(Charger):
    def watts(c):
        return 7200 * (c.session and c.offered() > 0)

    def samples(c, context):
        return [s if CONTROL else dict(s, value=int(s["value"])) for s in Charger.samples(c, context)]


h, c = garage(Numeric)
h.reporting()
h.cut()
h.adopted()
need(30, lambda: not c.watts(), "the car is paused")
h.send_plan([(-2, 0), (-1, 1440), (60, FREE)])
h.adopted()
need(30, c.watts, "the car has its turn")
time.sleep(30)
r = h.next_report()
verdict(r["power"] < 7000, f"the car draws {c.watts()} W, and {r['power']} are reported; {h.status()}")
