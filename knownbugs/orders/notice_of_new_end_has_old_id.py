"""An event's end is moved three times: 30 minutes sooner, back again, and 30 minutes sooner once more. No server or link fails.
The messaging system drops a post whose webhook-id it has seen, since residents.md gives that as the mark of a repeat.
Expected: the last news that each home gets has the event's real end.
With --control the third change is of 20 minutes, so no end comes twice."""

from _orders import *

c = Cluster(speed=10)
f = Homes(c, feeders=1, per_feeder=2, homes=10)
m = Messaging(c)
c.wait(1)
e = call(c, c.soon(180), 120, 0.5)


def posted():
    if not eventually(lambda: len(m.last(e)) == 20 and all(uniso(p["end"]) == uniso(e["end"]) for p in m.last(e).values()), 40):
        raise RuntimeError(f"the end {e['end']} was not posted")
    time.sleep(2)


posted()
for by in (-30, 30, -20 if CONTROL else -30):
    e = change(c, e, by_min=by)
    posted()
c.wait(3)
for p in m.posts:
    say(p["type"], p["id"], "end", p["end"], len(p["homes"]), "homes")
wrong = [p["end"] for p in m.last(e, m.news).values() if uniso(p["end"]) != uniso(e["end"])]
verdict(
    wrong,
    f"the cut ends at {hm(uniso(e['end']))}; {len(m.posts)} posts had {len(m.news)} ids; {len(wrong)} of 20 homes last heard of another end {sorted({hm(uniso(x)) for x in wrong})}",
)
