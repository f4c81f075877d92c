"""Three protected transformers have heat pumps, and cars that came with 30 kWh to take. The order is ended. All devices are in touch, and nothing fails.
Expected: every home is free two hours after `protect end`. With --control other load takes the place of the cars."""

from _record import *

c = Cluster(servers=1, shards=1, speed=130)
f = Town(c, [("f0", 50, 12)] * 3, tanks=0.5, cars=0 if CONTROL else 0.4, other=flat(1.7 if CONTROL else 0.8))
f.wait(12)
order = protect(c)
f.wait(5)
f.do(lambda t: [(d.plug(t, 30000, START + 16 * HOUR), setattr(d, "day", t // DAY)) for d in f.of("car")])
f.until(START + 1.75 * HOUR)
need(sum(d.mode == 1 for d in f.devs) > 10, "homes take no turns")
unprotect(c, order)
ended = c.now()
due = ended + 135 * 60
f.until(ended + 4 * HOUR)
held = {d: n for d in f.devs if (n := d.held_off(due, f.stepped) + sum(at(d.plan["caps"], m) == 0 for m in range(f.stepped // 60, end_of(d.plan))))}
for d in list(held)[:4]:
    say(d.id, show(d.plan))
verdict(
    bool(held),
    f"the order ended at {hm(ended)}; minutes held off after {hm(due)}: { {d.id: n for d, n in held.items()} }; "
    f"the last plan ends at {hm(60 * max(end_of(d.plan) for d in f.devs))}; {insist(c, 'GET', '/v1/outstanding')['reachable']} homes are outstanding",
)
