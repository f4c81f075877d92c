#!/usr/bin/env python3
"""A silent device is estimated from the plan that it acknowledged, and its true energy takes that shape when it returns.
Five devices go offline before the cut and keep their plans. The server is restarted 10 hours later, when the plans have been dropped from the ledger. Then the devices return.
Expected: they are credited about what they gave. With --control the restart comes an hour after the cut."""

from _books import *

c = Servers()
f = Town(c)
start, end = event(c, 20)
away = f.cut(start, 20)[:5]
for d in away:
    d.offline = True
credit = lambda rows: sum(rows[d.home]["reduction_kwh"] for d in away if d.home in rows)
c.until(end + 7 * 60)
first = credit(c.rows())
need(first > 1, "the homes are estimated")
f.skip(end + (1 if CONTROL else 10) * 3600)
c.wait(23)
c.restart()
c.wait(3)
second = credit(c.rows())
for d in away:
    d.offline = False
c.wait(5)
rows = c.rows()
say(show(rows.get(away[0].home)), "it drew", f.drew(away[0], start, end))
verdict(
    credit(rows) < first / 2,
    f"five homes that kept their plans had {first:.2f} kWh after the cut, {second:.2f} after the restart, and {credit(rows):.2f} once they had reported",
)
