"""A series asks 0.4 kW a home of tomorrow's morning and evening. The morning has a minimum, which is a tenth under what a preview gives it alone.
The evening has none. No server or link fails.
Expected: the morning never gives up a larger fraction than the evening loses. So it keeps its minimum, and the evening gets the rest.
With --control the morning has no minimum."""

from _peaks import *

c = Cluster(servers=1, shards=1, speed=10)
f = Grid(c, [("f0", 60, 20)] * 3, alike=True)
starts = START + 15 * HOUR, START + 25 * HOUR
alone = [preview(c, s, 180, 0.4)["firm_kw"] for s in starts]
need(min(alone) > 5, "the previews gave too little")
events = series(c, peak(starts[0], 180, 0.4, min_kw=0 if CONTROL else round(0.9 * alone[0], 1)), peak(starts[1], 180, 0.4))
for e in events:
    say(told(e))
lost = [1 - e["admitted_kw"] / kw for e, kw in zip(events, alone)]
verdict(
    lost[0] > lost[1] + 0.25,
    f"alone they could have {alone[0]:.1f} and {alone[1]:.1f} kW; in the series the morning gave up {lost[0]:.0%}, and the evening lost {max(0, lost[1]):.0%}",
)
