"""A feeder of 160 homes draws about 320 kW. A timed order holds it under 290 kW from 15:30 to 18:00, and then runs out.
Expected: homes are then freed one at a time, so that they do not restart together (protection.md), and the rebound is no new peak.
A quarter over the peak with no order is allowed. With --control the order is a standing one, and the operator ends it at 18:00."""

from _prot import *

c = Cluster(servers=1, shards=1, speed=120)
f = Grid(c, [("f0", 75, 20)] * 8)
f.wait(5)
end = START + 3 * 3600
order = protect(c, scope=["f0"], limit_kw=290, start=iso(START + 1800), **({} if CONTROL else dict(duration_min=150)))
f.until(end)
need(sum(bool(d.off_min) for d in f.devs) > 120, "the order held no homes")
if CONTROL:
    unprotect(c, order)
f.until(end + 90 * 60)
after, usual = f.quarters(f.streets("f0"), end, end + 5400), max(f.quarters(f.streets("f0"), START, end + 5400, True).values())
worst = max(after, key=after.get)
verdict(
    after[worst] > 1.25 * usual,
    f"at {hm(worst)} the feeder drew {after[worst]:.0f} kW, with {(after[worst] - 128) / 3:.0f} of 160 heaters on: {100 * after[worst] / usual:.0f}% of its peak "
    f"with no order ({usual:.0f} kW); it was above that peak for {15 * sum(kw > usual for kw in after.values())} minutes",
)
