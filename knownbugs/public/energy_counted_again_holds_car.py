#!/usr/bin/env python3
"""A charger's energy register counts from the session's start in a transaction's samples, and from the charger's first day in others.
One of those others comes while a car charges. The car is due in five hours, too soon for the 40 kWh that the hub allows for.
Expected: the total rises by what was drawn, and the car charges whatever the cap. With --control every sample has the lifetime figure."""

from _charger import *


class TwoCounts(Charger):
    def samples(c, context):
        energy, power = Charger.samples(c, context)
        return [energy if CONTROL or context == "Sample.Clock" else dict(energy, value=str(int(c.wh - c.began) + 1)), power]


h, c = garage(TwoCounts, due_in_hours=5)
h.reporting()
for _ in range(3):
    c.tell_meter("Sample.Clock")
    time.sleep(1)
time.sleep(12)
h.cut(180)
h.adopted()
time.sleep(20)
r = h.next_report()
verdict(
    c.watts() < 7000 or r["drawn"] > 1000,
    f"{c.wh - c.began:.0f} Wh were drawn and {r['drawn']} reported; the car is said to need {r['needs']} Wh, and draws {c.watts():.0f} W",
)
