"""Devices report evenly spread in time, as a real fleet does. An event is cancelled 25 seconds into its cut. Expected: its report
shows no feeder's mean above the 60 kW that its heat pumps can draw (M6, M8). Tried up to three times. --control: the cancel comes a minute later."""

from _adm import *

c = Cluster(shards=8, speed=10)
f = Fleet(c, feeders=10, per_feeder=1)
select, turn = f.sel.select, [0]


def spread(_):  # the rig's devices otherwise all report at the same moment
    due = int(c.now() * 20)
    for i in range(max(turn[0], due - 200), due):
        f.report(f.devs[i * 21 % 200], c.now() + 0.2)
    turn[0] = due
    return select(0.002)


f.sel.select = spread
c.wait(1)
worst = 0
for attempt in range(1 if CONTROL else 3):
    start = c.soon(4)
    id = c.call(start, 30, 0.8)["id"]
    c.until(start + 25 + 60 * CONTROL)
    change(c, id, cancel=True)
    c.wait(0.3)
    r = report(c, id)
    say("mean_kw", r["mean_kw"], "cut_kwh", r["cut_kwh"], "start", r["start"], "end", r["end"], [round(p["mean_kw"]) for p in r.get("parts") or []])
    worst = max(worst, 0, *[abs(p["mean_kw"]) for p in r.get("parts") or []])
    if worst > 60:
        break
verdict(worst > 60, f"a feeder of 20 homes has a mean of {worst:.0f} kW")
