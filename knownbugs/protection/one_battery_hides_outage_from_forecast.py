"""A feeder of three transformers, with no order, loses power. On each, one battery backs up its home and goes on reporting. The meters read nothing.
Two hours later the operator asks what the feeder will draw when it is closed, and closes it.
Expected: the forecast's peak is near the truth; the manual says to keep a tenth in hand (protection.md). A fifth is allowed.
With --control the batteries fall silent too."""

from _prot import *

c = Cluster(servers=1, shards=1, speed=120)
f = Grid(c, [("f0", 60, 20)] * 3, batteries=1)
f.wait(15)
lost = f.cut_power()
for b in () if CONTROL else sum(f.batteries.values(), []):
    f.do(lambda t: vars(b).update(lost=0, w=0, step=lambda *_: None))
f.until(lost + 120 * 60)
alarms = c.alarms()
back = c.soon(10)
told = insist(c, "POST", "/v1/pickups", dict(scope=["f0"], at=iso(back)))
f.until(back)
back = f.restore_power()
f.wait(50)
peak = max(f.quarters(f.by_t, back, back + 3000).values())
over = sum(max(f.quarters([t], back, back + 3000).values()) > 60 for t in f.by_t)
verdict(
    told["peak_kw"] < 0.8 * peak,
    f"with alarms {alarms}, the forecast had {told['out']} of 3 transformers out, {told['over_limit']} over the limit and a peak of {told['peak_kw']:.0f} kW; "
    f"the feeder drew {peak:.0f} kW, with {over} over the limit",
)
