#!/usr/bin/env python3
"""A row is settled on its estimate only if its device stays silent. Here the devices are fine, and the servers are down from the cut until 25 hours after it.
Four residents override meanwhile. Their devices reconnect three minutes after the others.
Expected: their rows are marked as overridden, and not unconfirmed. With --control the servers are back after 13 hours."""

from _books import *

c = Servers()
f = Town(c)
start, end = event(c, 15)
out = sorted(f.cut(start, 15), key=lambda d: d.temp)[:4]
c.until(start + 120)
c.kill("a")
for d in out:
    f.override(d)
    d.offline = True
c.until(end + 60)
f.skip(end + (13 if CONTROL else 25) * 3600)
c.wait(3)
for d in out:
    d.offline = False
c.wait(4)
all_rows = c.final()
rows = [all_rows[d.home] for d in out]
need(len(c.record(event=1, kind="override")) == 4, "the overrides are recorded")
say(show(rows[0]))
marked = sum(r["overrode"] for r in rows)
verdict(
    marked < 4,
    f"{marked} of 4 are marked as overridden, and they are credited {sum(r['reduction_kwh'] for r in rows):.2f} kWh; {sum(r['unconfirmed'] for r in all_rows.values())} of {len(all_rows)} final rows are unconfirmed",
)
