#!/usr/bin/env python3
"""A battery that may not export is to cover its home, which draws a steady 1.5 kW. The grid meter's registers are three seconds older than the inverter's.
Expected: within 40 seconds it supplies the home, and exports nothing. With --control the two are of the same moment."""

from _inverter import *


class Late(Inverter):
    wish, past = 0, [0] * 30

    @property
    def load(v):
        return 1500 if CONTROL else 1500 + v.past[0] - v.watts()  # so that the meter shows the battery as it was


h, v, grid = Home(5, 10), Late(), []
h.init("--sunspec", v.address)
h.pair("Battery")
h.run()
h.reporting()
h.cut(discharge=[(0, 5000), (60, FREE)])
for _ in range(1200):
    time.sleep(0.1)
    v.past = v.past[1:] + [v.watts()]
    grid.append(1500 + v.watts())
grid = grid[400:]
exporting = sum(w < -200 for w in grid) / len(grid)
verdict(
    exporting > 0.05 or sum(grid) / len(grid) > 500,
    f"the grid gives from {min(grid)} to {max(grid)} W, with exports for {exporting:.0%} of the time; {h.status()}",
)
