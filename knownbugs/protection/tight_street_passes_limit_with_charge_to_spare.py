"""Protection keeps two tight transformers under their limits through the evening, with their batteries' help.
Expected: they stay under it while there is charge to spare. It shows in some runs. With --control they are larger."""

from _prot import *

c = Cluster(servers=1, shards=1, speed=90)
f = Grid(c, [(f"f{i}", 80 if CONTROL else 48, 20) for i in range(2)], outdoor=flat(-12.0), other=lambda t: evening(0.6, 1.1)(t + 5400), batteries=8)
f.wait(8)
protect(c)
f.until(START + 90 * 60)
a, b = START + 2 * 3600, START + 4 * 3600
f.until(a + 2700)
spare = sum(x.stored - 2000 for xs in f.batteries.values() for x in xs) / 2000
giving = sum(x.w < 0 for xs in f.batteries.values() for x in xs)
f.until(b)
loads = [kw for t in f.by_t for kw in f.quarters([t], a, b).values()]
over = sum(kw > (82 if CONTROL else 50) for kw in loads)
verdict(
    over > 1,
    f"from 17:00 to 19:00 the transformers passed their limits by over 2 for {15 * over} minutes in all, and the highest quarter hour was {max(loads):.0f} kW "
    f"({max(max(f.quarters([t], START, b, True).values()) for t in f.by_t):.0f} with no plans at all); at 17:45, {giving} of 16 batteries were supplying, with {spare:.0f} kWh to spare on each transformer",
)
