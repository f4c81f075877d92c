#!/usr/bin/env python3
"""Four transformers of 73.5 kW have a week of history, and no live meters. One's history is 35% low, so it moves 0.65 kW for each kW in its heat pumps' history,
which comes with it. A cut of 90 minutes follows, with a rebound ceiling of 130%.
Expected: that transformer stays within its limit in the recovery. With --control its history is right."""

from _street import *


def edit(what, tables):
    if what == "history" and not CONTROL:
        rows = [line.split(",") for line in tables["meter_history"].split("\n")]
        tables["meter_history"] = "\n".join(",".join([t, end, f"{float(kw) * 0.65:.3f}" if t == "t0" else kw]) for t, end, kw in rows)


def prepare(f):
    f.meter = lambda row: None


c, f = street(90, edit, prepare, kva=75, other=1.7)
a, b = cut(c, 30, 90, rebound_ceiling_pct=130)
c.until(b + 5400)
peak, without = worst_quarter(f, "t0", a, b + 5400)
over = sum((f.kw("t0", m) or 0) > 73.5 for m in range(a // 60, b // 60 + 90))
verdict(
    peak > max(73.5, 1.05 * without),
    f"{peak:.1f} kW for 15 minutes on a limit of 73.5 ({without:.1f} with no event), and {over} minutes over it; doubts: {doubts(c)}; alarms: {c.alarms()}",
)
