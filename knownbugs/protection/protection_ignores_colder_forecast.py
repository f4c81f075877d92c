"""On a mild afternoon the forecast is revised: a front will take the evening from about 5 C to -11 C. Protection is then ordered.
The links fail before the front comes, and it comes as forecast.
Expected ("After a sudden change, room is kept for the colder forecast"): tonight's list names the transformers,
and the stored turns keep them under their limits. With --control the front was in the forecast from the start."""

from _record import *

LIMIT = 42


def mild(t: float) -> float:
    return 7 + 2 * math.sin(t / DAY * math.tau)


def cold(t: float) -> float:
    return mild(t) - 16 * min(1, max(0, (t - START - 2 * HOUR) / (2 * HOUR)))


def past(t: float) -> float:
    return -16 * max(0, min(1, (START - DAY - t) / DAY))


c = Cluster(servers=1, shards=1, speed=150)
f = Town(c, [("f0", LIMIT, 20)] * 4, outdoor=lambda t: past(t) + (cold if CONTROL else mild)(t), other=flat(0.5))
f.wait(40)
f.outdoor = lambda t: past(t) + cold(t)
f.weather()
f.wait(10)
protect(c)
f.wait(50)
say(c.cli("transformer", "tonight")[1])
say(c.alarms(), sum(bool(d.plan and d.plan["caps"]) for d in f.devs), "of 80 homes have turns")
say("minutes of heat in 40 after an outage:", [(pickup_of(d) or {}).get("on") for d in f.by_t["t0"]])
for d in f.devs:
    d.offline = True
f.until(START + 7 * HOUR)
over = 0
for t in f.by_t:
    load = f.quarters([t], START + 2 * HOUR, f.stepped).values()
    say(t, [round(kw) for kw in load])
    over += 15 * sum(kw > LIMIT for kw in load)
verdict(over > 30, f"the protected transformers were over their {LIMIT} kW for {over} minutes in all")
