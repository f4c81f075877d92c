"""Three protected transformers have heat pumps, water heaters and cars. The power is out for an hour, and the links stay down when it returns.
Expected: the stored schedules keep each transformer under its limit, for which there is ample room in the night.
With --control the links return with the power."""

import rig

rig.START += 2 * 3600
from _record import *

c = Cluster(servers=1, shards=1, speed=160)
f = Town(c, [("f0", 50, 12)] * 3, tanks=0.5, cars=0.4)
f.wait(10)
protect(c)
f.wait(48)
need(all(pickup_of(d) for d in f.devs), "devices got no schedules")
f.cut_power()
f.wait(60)
back = f.restore_power(links=CONTROL)
f.until(back + 5.75 * HOUR)
over = twin_over = 0
for t in f.by_t:
    load, twin = (f.quarters([t], back, f.stepped, x).values() for x in (False, True))
    say(t, [round(kw) for kw in load])
    over += 15 * sum(kw > 50 for kw in load)
    twin_over += 15 * sum(kw > 50 for kw in twin)
verdict(over > 45, f"the transformers were over 50 kW for {over} minutes in all, against {twin_over} with no schedules")
