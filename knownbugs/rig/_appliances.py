"""Adds water heaters, car chargers and batteries that cover their homes to the fleet. Each has a twin that gets no plan."""

from _pay import *


class Appliance(Dev):
    """A tank of 4.5 kW and 12 kWh, or a charger of 7.2 kW. A car's visits are (comes, kWh, leaves). Neither draws anything before its `timer`."""

    def __init__(d, home, t, kind, visits=(), most=7200, timer=0, use=700, guessed=False):
        Dev.__init__(d, f"{home}-{kind}", home, t, random.Random(home), kind)
        d.visits, d.most, d.timer, d.use, d.guessed, d.visit, d.need, d.twin_need, d.taken = list(visits), most, timer, use, guessed, None, 0, 0, 0
        d.stored = d.twin = 10800 + 1200 * random.Random(home).random()
        d.calling = d.twin_on = d.paused = False
        d.unused = 0

    def step(d, now, hours):
        m = int((now - 3600 * hours) // 60)
        e, twin = d.w * hours, d.twin_w * hours
        cap = d.cap(int(now // 60))
        d.mode = int(cap != FREE)
        d.wh += e
        d.by_min[m] = d.by_min.get(m, 0) + e
        d.twin_by_min[m] = d.twin_by_min.get(m, 0) + twin
        if d.kind == "tank":
            d.stored += e - d.use * hours
            d.twin += twin - d.use * hours
            d.twin_on = d.twin < 10800 or d.twin_on and d.twin < 12000
            d.calling = d.stored < 10800 or (d.calling or cap == 0) and d.stored < 12000
            d.floor = cap != FREE and (d.stored < 4800 or d.floor and d.stored < 6000)
            d.w, d.twin_w = 4500 * (d.floor or d.calling and now >= d.timer and (cap == FREE or cap >= 4500)), 4500 * (d.twin_on and now >= d.timer)
        else:
            d.need, d.twin_need, d.taken = d.need - e, d.twin_need - twin, d.taken + e
            visit = next((v for v in d.visits if v[0] <= now < v[2]), None)
            if visit != d.visit:
                d.visit, d.floor, d.taken, d.paused, d.unused = visit, False, 0, False, 0
                d.need = d.twin_need = 1000 * visit[1] if visit else 0
            d.paused = d.need > 0 and not d.w and (d.paused or cap == 0)
            d.unused += 3600 * hours * (d.paused and cap != 0)  # after 3 minutes it is asleep
            d.floor = d.need > 0 and cap != FREE and (d.floor or d.unused > 180 or visit[2] - now < 600 + 9 / 8 * 3600 * d.need / d.most)
            on = now >= d.timer
            d.w = (d.most if cap == FREE or d.floor else min(d.most, cap) * (cap >= 1440)) * (on and d.need > 0)
            d.twin_w = d.most * (on and d.twin_need > 0)
        if d.floor:
            d.mode = 2
        if cap == 0:
            d.off_min.add(int(now // 60))

    def state(d):
        if d.kind == "tank":
            return {11: min(12000, int(d.stored)), 12: 4800}
        if not d.visit:
            return {}
        need = max(d.most, 40000 - d.taken) if d.guessed else d.need
        return {
            20: 2 if d.need <= 0 else 3 if d.unused > 180 else 1,
            21: int(need) * (d.need > 0),
            22: int(d.visit[2] // 60),
            23: 1440,
            24: d.most,
            25: int(d.guessed),
            40: int(d.visit[0] // 60),
        }


class Battery(Appliance):
    """5 kW and 13.5 kWh. From 15:00 it covers whatever its home draws, whether or not a plan asks for that."""

    def __init__(d, heater, *others):
        Appliance.__init__(d, heater.home, heater.t, "battery")
        d.stored = d.twin = 13000.0
        d.heater, d.others, d.load = heater, others, 0

    def step(d, now, hours):
        m, e, twin = int((now - 3600 * hours) // 60), d.w * hours, d.twin_w * hours
        d.out -= e
        d.stored += e
        d.twin += twin
        d.by_min[m] = d.by_min.get(m, 0) + e
        d.twin_by_min[m] = d.twin_by_min.get(m, 0) + twin
        d.load = 800 + d.heater.w + sum(a.w for a in d.others)
        d.mode = int(d.cap(int(now // 60)) != FREE)
        d.w, d.twin_w = -min(5000, d.load) * (d.stored > 2000), -min(5000, 800 + 3000 * d.heater.twin_on + sum(a.twin_w for a in d.others)) * (d.twin > 2000)

    def state(d):
        return {8: int(d.out), 11: int(d.stored), 12: 2000, 13: zz(int(d.load))}


class Electric(Town):
    def __init__(f, c, **k):
        """The history waits for `fit`, so that the meters' has the appliances in it."""
        upload, f.history = c.upload, {}
        c.upload = lambda what, **tables: f.history.update(tables) or (200, None) if what == "history" else upload(what, **tables)
        super().__init__(c, **k)
        c.upload = upload

    def fit(f, made):
        """Enrols and connects some appliances, with a week of history in which each day was like today."""
        f.c.load(
            "?confirm=true",
            devices=table(
                "device_id,home_id,kind,rated_kw,capacity_kwh,reserve_kwh",
                [
                    (d.id, d.home, *dict(tank=("water_heater", 4.5, 12, ""), car=("car_charger", 7.2, "", ""), battery=("battery", 5, 13.5, 2))[d.kind])
                    for d in made
                ],
            ),
        )

        def kw(d, t):
            if d.kind == "battery":
                wish = [min(5, 2 + sum(kw(a, u) for a in d.others)) for u in range(t // DAY * DAY + 15 * HOUR, t + 1, HOUR)]
                return -round(max(0, min(wish[-1], 11 - sum(wish[:-1]))), 2) if wish else 2.75 * (t % DAY < 4 * HOUR)
            if d.kind == "tank":
                return round(d.use / 1000 * random.Random(f"{d.id}{t}").uniform(0.5, 1.5), 2)
            spans = [(a := max(v[0], d.timer) - day * DAY, a + 3.6e6 * v[1] / d.most) for v in d.visits for day in range(1, 10)]
            return round(sum(max(0, min(b, t + HOUR) - max(a, t)) for a, b in spans) / HOUR * d.most / 1000, 2)

        meters = [
            (t, end, round(float(load) + sum(kw(d, int(uniso(end)) - HOUR) for d in made if d.t == t), 3))
            for t, end, load in (row.split(",") for row in f.history["meter_history"].split()[1:])
        ]
        code, answer = f.c.upload(
            "history",
            meter_history=table("transformer_id,interval_end,load_kw", meters),
            device_history=table(f.history["device_history"], [(d.id, iso(t + HOUR), kw(d, t), "") for d in made for t in range(START - 7 * DAY, START, HOUR)]),
        )
        need(code == 200 and not answer.get("unused"), f"the history is taken: {answer}")
        f.pw.update({x["device"]: x["password"] for x in f.c.ok("POST", "/v1/credentials", dict(devices=[d.id for d in made]))})
        for d in made:
            f.dial(d)
        f.stepped, f.appliances, f.devs = f.c.now(), made, f.devs + made

    appliances = ()

    def report(f, d, now):
        if f.appliances and now - f.stepped > 5:
            hours, f.stepped = (now - f.stepped) / 3600, now
            for a in f.appliances:
                for i in range(n := int(hours * 60) + 1):
                    a.step(now - 3600 * hours * (n - 1 - i) / n, hours / n)
                if a.offline:
                    f.drop(a)
                elif now - a.reported > 25:
                    f.report(a, now)
            f.extra = {t: sum(a.w for a in f.appliances if a.t == t) / 1000 for t in f.by_t}
        if not isinstance(d, Appliance):
            return super().report(d, now)
        d.seq += 1
        d.reported = now
        body = b"".join(
            vi(k << 3) + vi(v)
            for k, v in {1: d.seq, 2: int(now * 1000) - 200, 3: d.held, 4: d.declined, 5: d.mode, 6: zz(int(d.w)), 7: int(d.wh), **d.state()}.items()
            if v
        )
        try:
            d.sock and d.sock.send(pkt(0x30, ms(f"v1/{d.id}/up") + b"\0" + body))
        except (OSError, AttributeError):
            f.drop(d)

    def would(f, d, a, b):
        return sum(d.twin_by_min.get(m, 0) for m in range(a // 60, b // 60)) / 1000
