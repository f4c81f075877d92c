"""On the practice fleet, a series books tomorrow's 06:00 and 16:00 peaks, of three hours and 1 kW a home each. The morning's is admitted in full.
Seconds later it is amended with the same ask, as peaks.md advises after a new forecast. Nothing has changed, and no server or link fails.
Expected: it is decided as if the old event were not there, and gets the most that leaves the evening's promise whole.
The evening's was made beside the old figure, so that is about the old figure. A refusal is right too, since the old event then stands.
With --control the evening's peak is cancelled before the amendment."""

from _practice import *

c = Practice()
day = c.tomorrow()
first, second = series(c, peak(day + 6 * HOUR, 180, 1), peak(day + 16 * HOUR, 180, 1))
say(told(first))
say(told(second))
need(first["admitted_kw"] > 100 and second["admitted_kw"] > 100, "the series got too little")
if CONTROL:
    change(c, second, cancel=True)
new = change(c, first, amend=dict(ask_kw_per_home=1))
say(told(new))
left = first if new["decision"] == "refused" else new
verdict(
    left["admitted_kw"] < 0.85 * first["admitted_kw"],
    f"the morning had {first['admitted_kw']:.0f} kW beside the evening's {second['admitted_kw']:.0f}, and has {left['admitted_kw']:.0f} after an amendment that changed nothing",
)
