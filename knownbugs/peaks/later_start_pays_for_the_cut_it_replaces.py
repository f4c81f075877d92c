"""Two feeders have the same homes. Each has a three-hour cut booked for an hour ahead, and both cuts must be put off by three hours.
One event is amended. The other is cancelled, and called again for the new time. No server or link fails.
Expected: the amendment is decided as if the old event were not there, so the two get about the same.
With --control the cuts are put off by only an hour."""

from _peaks import *

c = Cluster(servers=1, shards=1, speed=40)
f = Grid(c, [(f"f{i // 2}", 60, 20) for i in range(4)], alike=True)
f.wait(5)
start = c.soon(60)
later = start + (1 if CONTROL else 3) * HOUR
book = lambda t, feeder: call(c, t, 180, 1.5, scope=[feeder], rebound_ceiling_pct=125)
old = [book(start, "f0"), book(start, "f1")]
need(min(e["admitted_kw"] for e in old) > 15, "the calls got too little")
f.wait(4)
change(c, old[1], cancel=True)
f.wait(4)
amended, again = change(c, old[0], amend=dict(start=iso(later))), book(later, "f1")
say(told(amended))
say(told(again))
verdict(
    amended["admitted_kw"] < 0.75 * again["admitted_kw"],
    f"an event of {old[0]['admitted_kw']:.1f} kW got {amended['admitted_kw']:.1f} by an amendment, and {again['admitted_kw']:.1f} by a cancel and a call",
)
