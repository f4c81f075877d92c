#!/usr/bin/env python3
"""A settlement that is final must read the same later. Once the rows are final, the feeder f0 is renamed, and one transformer of f1 is moved to it.
Expected: the same rows, and the same totals by feeder (under either name). With --control an import changes only the transformers' region."""

from _books import *

c = Servers()
f = Town(c, feeders=2, per_feeder=2, homes=10, kva=40)
start, end = event(c, 15)
c.until(end + 7 * 60)
f.skip(end + 13 * 3600)
before = c.final()
c.wait(3)
totals = lambda: {x["feeder"]: round(x["settled_kwh"], 3) for x in c.get("/v1/events/1/settlement/total")["feeders"]}
was = totals()
c.load(transformers=f"transformer_id,{'region' if CONTROL else 'feeder'}\nt0,north\nt1,north\nt2,north")
c.wait(3)
after = c.rows()
changed = [h for h in before if before[h] != after.get(h)]
say(was, totals())
verdict(
    sorted(was.values()) != sorted(totals().values()), f"{len(changed)} of {len(before)} final rows changed; the totals by feeder were {was} and are {totals()}"
)
