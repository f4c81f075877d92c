"""Cars charge at 7.2 kW every evening, as a week of history shows. Like real cars, they slow down over their last kilowatt-hour, to 1.5 kW,
and their chargers say so in `car_most`, as protocol.md asks. They finish, and drive away. Protection is ordered, and the links fail
an hour before the cars return (this town's evening begins at 08:00 UTC).
Expected: tonight's list names the transformers, and the stored turns keep them under their limits.
With --control the cars charge at full power to the end."""

import rig

rig.START -= 12 * 3600
from _record import *

plain_run, plain_fields = Car.run, Car.fields


def most(d: Car) -> int:
    return 7200 if CONTROL or d.dt != DT else int(min(7200, max(1500, -d.level * 7.2)))


def run(d: Car, t: int, m: int, cap: int, outdoor: float) -> None:
    level = d.level
    plain_run(d, t, m, cap, outdoor)
    if level < 0 and d.since:
        d.level = level
        d.w = min(d.w, most(d))
        d.level = min(0, level + d.w * d.dt)


def each(d: Device) -> None:
    if d.kind == "car":
        d.comes, d.stays = 8 + (d.comes - 17) / 6, 11 * HOUR


Car.run, Car.fields = run, lambda d: {k: most(d) if k == 24 else v for k, v in plain_fields(d).items()}
c = Cluster(servers=1, shards=1, speed=135)
f = Town(c, [("f0", 56, 12)] * 3, cars=0.45, each=each)
f.do(lambda t: [d.plug(START - 2 * HOUR, 1500, t + 2700) for d in f.of("car")])
f.until(START + 1.5 * HOUR)
say(c.cli("transformer", "tonight")[1])
protect(c)
f.until(START + 4 * HOUR)
for d in f.of("car")[:3]:
    say(d.id, show(d.plan))
for d in f.devs:
    d.offline = "--links" not in sys.argv
f.until(START + 6.5 * HOUR)
over = 0
for t in f.by_t:
    load = f.quarters([t], START + 4.5 * HOUR, f.stepped).values()
    say(t, [round(kw) for kw in load])
    over += 15 * sum(kw > 56 for kw in load)
verdict(over > 0, f"the protected transformers were over their 56 kW for {over} minutes in all")
