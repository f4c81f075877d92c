"""Event 1 has 20 minutes and event 2 has all that the homes can give in the next 20. Two operators each extend event 1 by 20 minutes,
within a moment. Expected: in event 2's minutes the two are never promised more than the heat pumps draw (C10). Repeated with other
gaps until it shows. --control: the second extension waits for the answer to the first."""

from _adm import *

c = Cluster(shards=1, speed=10)
f = Fleet(c, feeders=40, per_feeder=1, homes=10)
c.wait(1.5)
most, worst = normal_kw(f), 0
for gap in [0.05, 0.1, 0.03, 0.15, 0.07, 0.02, 0.2, 0.3] * (1 if CONTROL else 2):
    start = c.soon(15)
    a = c.call(start, 20, 2)
    time.sleep(0.3)
    b = c.call(start + 1200, 20, 2)
    time.sleep(0.5)
    first = threading.Thread(target=change, args=(c, a["id"]), kwargs=dict(by_min=20))
    first.start()
    first.join() if CONTROL else time.sleep(gap)
    change(c, a["id"], by_min=20)
    first.join()
    one, two = (admitted_at(status(c, e["id"])["event"], start + 1500) for e in (a, b))
    say(f"gap {gap}: in event 2's minutes, event 1 has {one:.0f} kW and event 2 has {two:.0f}")
    worst = max(worst, one + two)
    if worst > most:
        break
    for e in (a, b):
        change(c, e["id"], cancel=True)
    time.sleep(1)
verdict(worst > most, f"{worst:.0f} kW promised for one minute; with everything off the homes give {most:.0f}")
