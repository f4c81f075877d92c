#!/usr/bin/env python3
"""A settlement that release 1bad0f5 made final must read the same after the upgrade.
One heater runs through the cut, so 1bad0f5 gives its home a negative row. The rows become final, the server is started on the new program, and they are read again.
Expected: every figure is as it was. With --control the new program runs from the start, and is only restarted."""

from _books import *

c = Servers(program=None if CONTROL else os.path.join(os.environ["REBOUND_TEST_RELEASES"], "1bad0f5"))
f = Town(c)
start, end = event(c, 20, 1)
held = f.cut(start, 10)
need(len(held) > 3, "some homes are held")
held[0].stuck = True
c.until(end + 7 * 60)
f.skip(end + 13 * 3600)
before = c.final()
c.wait(4)
need(CONTROL or before[held[0].home]["reduction_kwh"] < 0, "one row is negative")
c.restart(program=sys.argv[1])
c.wait(3)
after = c.rows()
keys = "baseline_kwh", "actual_kwh", "reduction_kwh", "rebound_kwh", "overrode", "unconfirmed", "final"
changed = [h for h in before if h not in after or any(abs(before[h][k] - after[h][k]) > 0.0005 for k in keys)]
for h in [held[0].home] + changed[:2]:
    say("before", show(before.get(h)), "\nafter ", show(after.get(h)))
verdict(changed or len(after) != len(before), f"{len(changed)} of {len(before)} final rows changed")
