"""A cancel in preheating frees homes together if tomorrow's peak is booked, and they come back as a new peak.

With --control nothing is booked for tomorrow, and they leave in turns. --alone leaves out the afternoon's cut.
"""

import os
import sys

from _peaks import CONTROL, HOUR, Grid, call, change, need, told, verdict
from rig import START, Cluster, hm, say

HOMES = 90
c = Cluster(servers=1, shards=1, speed=240)
f = Grid(c, [("f0", 60, 15)] * (HOMES // 15), seed=int(os.environ.get("SEED", "1")))


def peak(series: str, start: float, end: float) -> tuple[int, str]:
    """The feeder's highest quarter hour, in kW, and when it began."""

    def kw(minute: int) -> int:
        return round(0.8 * HOMES + sum(getattr(d, series)[minute + i] for d in f.devs for i in range(15)) / 15000)

    return max((kw(m), hm(60 * m)) for m in range(int(start // 60), int(end // 60) - 15, 5))


c.until(START + 50 * 60)
if "--alone" not in sys.argv:
    say(told(call(c, c.soon(10), 30, 0.8)))
evening = call(c, START + 7 * HOUR + 1800, 120, 1.5)
say(told(evening))
need(evening["admitted_kw"] > 0.3 * HOMES, "too little was admitted")
if not CONTROL:
    tomorrow = call(c, START + 26 * HOUR, 120, 1.0)
    say(told(tomorrow))
    need(tomorrow["admitted_kw"] > 0, "tomorrow's call is refused")
c.until(START + 6 * HOUR)
need(sum(bool(d.plan and d.plan["boost"]) for d in f.devs) > 0.8 * HOMES, "too few homes are preheating")
change(c, evening, cancel=True)
cancelled = c.now()
c.wait(30)
say("outstanding half an hour after the cancel:", c.ok("GET", "/v1/outstanding"))
end = cancelled + 4 * HOUR
c.until(end + 600)
(got, when), (usual, _) = peak("ws", cancelled, end), peak("twin_ws", START + HOUR, end)
verdict(got > 1.1 * usual, f"after the cancel at {hm(cancelled)} the feeder drew {got} kW at {when}; its peak with no event is {usual} kW")
