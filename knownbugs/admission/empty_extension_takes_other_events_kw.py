"""Event 1 runs for 20 minutes and event 2, which has all that is left, for the next 30. Event 1 is then extended over event 2 and is
admitted next to nothing for those minutes. Expected: the report gives those minutes to event 2 (M9). --control: no extension."""

from _adm import *

c = Cluster(speed=60)
f = Fleet(c)
c.wait(4)
start = c.soon(8)
second = start + 1200
a = c.call(start, 20, 1)
b = c.call(second, 30, 2)
c.wait(2)
added = 0
if not CONTROL:
    change(c, 1, by_min=30)
    added = admitted_at(status(c, 1)["event"], second + 60)
c.until(second + 1800 + 90)
mean = lambda r: sum(p["reduction_kw"] for p in r["points"] if second <= uniso(p["at"]) < second + 1800) / 30
one, two = mean(report(c, 1)), mean(report(c, 2))
say(
    f"admitted for those minutes: event 1 {added:.0f} kW, event 2 {b['admitted_kw']:.0f}; true {f.cut_kw(second, second + 1800):.0f}; reported: event 1 {one:.0f}, event 2 {two:.0f}"
)
fair = (one + two) * b["admitted_kw"] / (b["admitted_kw"] + added)
verdict(two < 0.8 * fair, f"event 2 is credited {two:.0f} kW where its share is {fair:.0f}")
