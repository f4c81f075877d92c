"""Two feeders have the same 30 homes. On one, a cut of 1.2 kW a home is booked for three hours ahead, and its ask is then lowered to 0.05.
On the other, the same cut is called at 0.05 from the first. No server or link fails.
Expected: the amendment is decided as if the old event were not there, and a small ask takes only enough homes to give it twice over.
With --control the first event is cancelled and called again, and not amended."""

from _peaks import *

c = Cluster(servers=1, shards=1, speed=140)
f = Grid(c, [(f"f{i // 2}", 100, 15) for i in range(4)], alike=True)
f.wait(12)
start = c.soon(180)
e = call(c, start, 60, 1.2, scope=["f0"])
need(e["admitted_kw"] > 15, "the first call got too little")
f.wait(10)
if CONTROL:
    change(c, e, cancel=True)
    f.wait(5)
events = [call(c, start, 60, 0.05, scope=["f0"]) if CONTROL else change(c, e, amend=dict(ask_kw_per_home=0.05)), call(c, start, 60, 0.05, scope=["f1"])]
for e in events:
    say(told(e))
    need(e["decision"] == "admitted", "a small ask was not admitted")
f.until(start + HOUR)
held = [sum(d.held_off(start, start + HOUR) > 0 for d in f.on(x)) for x in ("f0", "f1")]
verdict(
    held[0] > 1.5 * held[1] + 4,
    f"for 1.5 kW, {held[0]} of 30 homes were held off where the ask was lowered, and {held[1]} where it was small from the first; "
    f"the events count {[status(c, e)['homes']['planned'] for e in events]} homes",
)
