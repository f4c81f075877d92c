#!/usr/bin/env python3
"""A silent home stays provisional for 24 hours after the cut, and is then settled on its estimate or its own report.
A device goes offline before the cut and keeps its plan. 13 hours after the cut its feeder is renamed, and a few minutes later the device returns.
Expected: the row has the baseline of the whole cut. With --control nothing is renamed."""

from _books import *

c = Servers()
f = Town(c)
start, end = event(c, 20)
away = f.cut(start, 20)[0]
away.offline = True
c.until(end + 7 * 60)
provisional = c.rows()[away.home]
need(provisional["baseline_kwh"] > 0.2, "the home is estimated")
f.skip(end + 13 * 3600)
c.wait(4)
need(not c.rows()[away.home]["final"], "the row is provisional")
if not CONTROL:
    c.load(transformers="transformer_id,feeder\nt0,north\nt1,north")
c.wait(4)
away.offline = False
c.wait(4)
row = c.final().get(away.home)
say("after the cut", show(provisional), "\nfinal", show(row))
verdict(
    not row or row["baseline_kwh"] < provisional["baseline_kwh"] / 2,
    f"its baseline was {provisional['baseline_kwh']:.2f} kWh, and is final at {row and round(row['baseline_kwh'], 2)}",
)
