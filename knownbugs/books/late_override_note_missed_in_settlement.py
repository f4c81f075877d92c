#!/usr/bin/env python3
"""An override that is in the record must be in the settlement. Four homes go offline, override in the cut, and return after it.
Their first reports lack the note, as when it waits behind 16 older ones or is not yet saved.
Expected: the rows are marked as overridden. With --control the first report has the note."""

from _books import *

c = Servers()
f = Town(c)
start, end = event(c, 20)
out = sorted(f.cut(start, 20), key=lambda d: d.temp)[:4]
for d in out:
    d.offline = True
c.until(start + 120)
for d in out:
    f.override(d)
c.until(end + 120)
for d in out:
    d.holds_notes, d.offline = not CONTROL, False
c.wait(3)
for d in out:
    d.holds_notes = False
c.wait(4)
need(len(c.record(event=1, kind="override")) == 4, "the overrides are recorded")
rows = [c.rows()[d.home] for d in out]
say(show(rows[0]))
marked = sum(r["overrode"] for r in rows)
verdict(
    marked < 4,
    f"{marked} of 4 are marked as overridden; they drew {sum(f.drew(d, start, end) for d in out):.2f} kWh, and are credited {sum(r['reduction_kwh'] for r in rows):.2f}",
)
