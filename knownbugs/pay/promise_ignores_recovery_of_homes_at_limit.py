#!/usr/bin/env python3
"""A programme allows one event a day. Three feeders of four are cut for an hour. A second event asks the whole fleet for 40 kW, from half an hour after that, while they recover.
Expected: its report shows at least three quarters of what it was admitted with. With --control the programme has no limit."""

from _pay import *

c = Servers(speed=100)
f = Town(c, feeders=4, per_feeder=2, kva=100)
programme(c, **({} if CONTROL else dict(max_events_per_day=1)))
start, end = event(c, 60, 1, scope=["f0", "f1", "f2"])
start = end + 1800
second = c.call(start, 60, 0.25)
if second["decision"] == "refused":
    verdict(False, "the second call is refused: " + second["reason"])
c.until(start - 300)
expected = c.get("/v1/events/2")["event"]["expected_kw"]
c.until(start + HOUR + 300)
report = c.get("/v1/events/2/reduction")
say(c.cli("event", "settled", "2")[1])
verdict(
    report["mean_kw"] < 0.75 * second["admitted_kw"],
    f"{second['admitted_kw']} kW were admitted, and {expected} expected just before the cut; the report shows {report['mean_kw']:.1f} kW, and against twin houses it was {f.cut_kw(start, start + HOUR):.1f}",
)
