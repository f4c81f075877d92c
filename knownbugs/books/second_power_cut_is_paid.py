#!/usr/bin/env python3
"""The baseline is zero in a power cut. Four homes lose power for a minute, and before their links are back they lose it again, for the whole cut. They then report both power cuts.
Expected: no baseline and no credit. With --control there is only the long power cut."""

from _books import *

c = Servers()
f = Town(c)
start, end = event(c, 20, notice=7)
dark = f.cut(start, 20)[:4]
c.until(start - 300)
for d in dark:
    d.offline = True
    for a, b in ([] if CONTROL else [(start - 240, start - 180)]) + [(start - 60, end + 60)]:
        d.notes.append([len(d.notes) + 1, 6, a * 1000, d.held, b // 60])
c.until(end + 120)
for d in dark:
    d.offline = False
c.wait(5)
need(all(d.recorded == len(d.notes) for d in dark), "the power cuts are recorded")
rows = [c.rows()[d.home] for d in dark]
say(show(rows[0]))
paid = sum(r["reduction_kwh"] for r in rows)
verdict(paid > 0.3, f"four homes that had no power have a baseline of {sum(r['baseline_kwh'] for r in rows):.2f} kWh, and are credited {paid:.2f}")
