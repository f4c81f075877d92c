#!/usr/bin/env python3
"""Two heat pumps in five obey every plan at once, but their watts and totals come 25 minutes late, and their sensors read in half degrees.
Expected: they are credited with 87 to 125% of what they gave. With --control their figures are prompt."""

from _street import *

odd = lambda d: number(d) % 20 < 8


def mangle(f, d, report):
    if odd(d):
        report["indoor"] = round(report["indoor"] / 50) * 50
        delay(d, report, 0 if CONTROL else 25, "power", "drawn")


c, f = street(90, mangle=mangle)
a, b = cut(c, 90, 120)
c.until(b + 45 * 60)
credit, gave = paid(c, f, list(filter(odd, f.devs)), a, b)
verdict(not 0.87 * gave < credit < 1.25 * gave, f"they gave {gave:.1f} kWh and are credited {credit:.1f}; doubts: {doubts(c)}")
