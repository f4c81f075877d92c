"""A series of two four-hour peaks, at 19:00 and 03:00, is previewed with dry_run, as `rebound event series` and the console do before they ask for confirmation.
It is booked in the next second. Each peak has only the one neighbour, nothing changes in between, and no server or link fails.
Expected: the preview offers the second only what the first leaves, so each peak is booked with about what was shown. A refusal is right too.
With --control the second peak is a day later, so that the two spend different heat."""

from _peaks import *

c = Cluster(servers=1, shards=1, speed=10)
f = Grid(c, [(f"f{i // 3}", 60, 20) for i in range(9)])
peaks = peak(START + 4 * HOUR, 240, 0.8), peak(START + (36 if CONTROL else 12) * HOUR, 240, 0.8)
shown, events = [o["firm_kw"] for o in series_preview(c, *peaks)], series(c, *peaks)
need(min(shown) > 5, "the preview gave too little")
verdict(
    any(e["decision"] != "refused" and e["admitted_kw"] < 0.8 * kw for e, kw in zip(events, shown)),
    f"shown {shown[0]:.1f} and {shown[1]:.1f} kW, booked {events[0]['admitted_kw']:.1f} and {events[1]['admitted_kw']:.1f}",
)
