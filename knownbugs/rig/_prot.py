"""Adds to rig.py a fleet for protection: thermostats of both protocol versions that follow docs/protocol.md, with pickup schedules,
power cuts, notes and overrides. Each house has a twin that gets no plans. Houses are stepped every 30 s of the cluster's time,
so the figures do not depend on the machine's load."""

from rig import *
import math

CONTROL = "--control" in sys.argv
STEP = 30
RESUMES, PICKS_UP = 1, 8


def end_of(p):
    return p["caps"][-1][0] if p and p["caps"] else 0


def show(p):
    if not p:
        return "no plan"
    k = p["pickup"]
    return (
        f"v{p['version'] & 0xFFFFFFFF} got {hm(p['got'])} events {p['events']} floor {p['floor']} boost {p['boost']} "
        + (
            f"pickup {k['wait']}+{k['on']}/{k['period']} until {k['until']} standby {iso(k['standby'] * 60)[8:16]} over {k['over'] and hm(k['over'] * 60)} "
            if k
            else "no pickup "
        )
        + " ".join(f"{hm(m * 60)}={'free' if w < 0 else w}" for m, w in p["caps"])
    )


def verdict(faulty, text):
    say(("FAULT: " if faulty else "ok: ") + text)
    sys.exit(1 if faulty else 0)


def need(holds, text):
    if not holds:
        say("could not finish: " + text)
        sys.exit(2)


def insist(c, method, path, body=None, **k):
    """Repeats a request while the cluster is too busy to answer it."""
    for _ in range(40):
        code, answer = c.api(method, path, body, **k)
        if code in (200, 204):
            return answer
        if code not in (0, 429, 503, 504):
            break
        time.sleep(0.5)
    raise RuntimeError(f"{method} {path} gave {code} {str(answer)[:400]}")


def protect(c, on=None, **order):
    return insist(c, "POST", "/v1/protections", dict(request_id=rid(), **order), on=on)


def unprotect(c, order, on=None):
    return insist(c, "POST", f"/v1/protections/{order['id']}/end", on=on)


def freeze(c, frozen=True):
    insist(c, "PUT", "/v1/freeze", dict(frozen=frozen, reason="test"))


def owed(c, query=""):
    o = insist(c, "GET", "/v1/outstanding" + query)
    return o["reachable"] + o["silent"] + o["shards"]


def await_(c, holds, minutes, text):
    end = c.now() + 60 * minutes
    while not holds():
        need(c.now() < end, text)
        time.sleep(0.1)


def heats(k, m):
    return m >= k["wait"] and k["period"] and (m - k["wait"]) % k["period"] < k["on"]


def flat(kw):
    return lambda t: kw


def evening(base, more):
    return lambda t: base + more * math.exp(-(((t / 3600 % 24 - 19) / 2) ** 2))


class Home:
    """A 3 kW heat pump in a one-mass house."""

    def __init__(d, home, t, r, v2=True, id=None):
        d.id, d.home, d.t, d.abilities = id or home + "-heat", home, t, (RESUMES | PICKS_UP) * v2
        d.kind_no = r.randrange(12)
        d.loss, d.mass = 0.085 + 0.01 * (d.kind_no % 4), 4 + d.kind_no // 4
        d.needs, d.gives, d.setpoint, d.strips = 3000, 7.2, 21.0, 0
        d.temp = d.twin = 21 + r.random() - 0.5
        d.calling = d.twin_on = r.random() < 0.45
        d.own = None
        d.w = d.twin_w = d.seq = d.held = d.declined = d.mode = d.until = d.settles = d.reported = d.recorded = d.refused = 0
        d.wh, d.boots, d.booted = 1e5, 1, START - 86400
        d.plan = d.sock = d.pickup = d.raw = None
        d.floor = d.offline = d.asked = d.engaged = d.deaf = False
        d.lost = 0
        d.buf, d.plans, d.notes = b"", [], []
        # By minute: its temperature and its twin's, and the minutes in which it was kept from heating, had a cap, followed a pickup, was at its floor, and ran with no turn.
        d.temps, d.twins, d.off_min, d.capped_min, d.pickup_min, d.floor_min, d.unbooked_min = {}, {}, set(), set(), set(), set(), set()

    def note(d, kind, t, until=0):
        d.notes.append([len(d.notes) + 1, kind, int(t * 1000), d.held, until])

    def cap_at(d, t):
        if t // 60 < d.until:
            return FREE
        if d.pickup and (m := int((t - d.pickup["began"]) // 60)) < d.pickup["until"]:
            return 3000 if heats(d.pickup, m) else 0
        return at(d.plan["caps"], int(t // 60)) if d.plan else FREE

    def count(d, minutes, a, b):
        return sum(1 for m in list(minutes) if a <= m * 60 < b)

    def boot(d, t):
        lost, d.lost, d.boots, d.seq, d.booted, d.settles, d.own = d.lost, 0, d.boots + 1, 0, t, t + 300, None
        k = d.plan and d.plan["pickup"]
        d.note(6, lost, int(t // 60) + 1)
        if k and d.abilities & PICKS_UP and lost // 60 < k["standby"] and t // 60 >= d.until:
            d.pickup = dict(k, lost=lost // 60, began=t)
            d.note(3, t)

    def override(d, t):
        until = max(end_of(d.plan), int(d.pickup["began"] // 60) + d.pickup["until"] if d.pickup else 0)
        if until > max(d.until, t // 60):
            d.until, d.pickup = until, None
            d.note(1, t, until)

    def follow_pickup(d, t):
        k = d.pickup and d.plan["pickup"]
        if not k or k["over"] and d.pickup["lost"] <= k["cut"] and t // 60 >= k["over"] or t - d.pickup["began"] >= 60 * d.pickup["until"]:
            d.pickup = None

    def last_tick(d, now):
        """When it last acted on its plan. By default it does so at every instant."""
        return now

    def step(d, t, outdoor):
        m, dt = int(t // 60), STEP / 3600
        if d.lost:
            d.w = d.twin_w = 0
        else:
            d.follow_pickup(t)
            cap, p = d.cap_at(t), d.plan
            d.mode = 3 if m < d.until else 4 if d.pickup else int(cap != FREE)
            if d.mode == 1 and not d.engaged:
                d.engaged = True
                d.note(4, t)
            if d.abilities & RESUMES:
                if cap != FREE:
                    d.own = d.temp < d.setpoint - 0.5 or (d.calling if d.own is None else d.own) and d.temp < d.setpoint + 0.5
                elif d.own is not None:
                    d.calling, d.own = d.calling if d.mode == 3 else d.own, None
            target = d.setpoint + (p["boost"] / 100 if d.mode == 1 and m < p["boost_until"] else 0)
            held = 0 <= cap < d.needs
            d.calling = d.temp < target - 0.5 or (d.calling or held) and d.temp < target + 0.5
            floor, was = d.setpoint - p["floor"] / 100 if cap != FREE else -99, d.floor
            d.floor = d.temp <= floor or d.floor and d.temp < floor + 0.3
            if d.floor and not was:
                d.note(2, t)
            on = d.floor or d.calling and not held and (d.w > 0 or not 0 <= d.cap_at(t + 270) < d.needs)
            if on != (d.w > 0) and (t >= d.settles or held and not on):
                d.w, d.settles = d.needs * on, t + 300
            if d.floor:
                d.mode = 2
                d.floor_min.add(m)
            if held and not d.floor:
                d.off_min.add(m)
            if held and d.w:
                d.unbooked_min.add(m)
            if cap != FREE:
                d.capped_min.add(m)
            if d.pickup:
                d.pickup_min.add(m)
            d.twin_on = d.twin < d.setpoint - 0.5 or d.twin_on and d.twin < d.setpoint + 0.5
            d.twin_w = d.needs * (d.twin_on and t >= d.booted + 300)
        d.temp += (d.gives * (d.w > 0) - d.loss * (d.temp - outdoor)) * dt / d.mass
        d.twin += (d.gives * (d.twin_w > 0) - d.loss * (d.twin - outdoor)) * dt / d.mass
        d.wh += d.w * dt
        d.temps[m], d.twins[m] = d.temp, d.twin

    def readings(d):
        return 0, zz(int(d.temp * 100)), zz(int(d.setpoint * 100))


class Battery(Home):
    """A 5 kW battery that rests at 12 kWh, keeps 2, and does not export."""

    def __init__(d, heater, r):
        Home.__init__(d, heater.home, heater.t, r, id=heater.home + "-bat")
        d.heater, d.stored, d.out, d.home_load, d.abilities = heater, 12000.0, 0.0, 0, heater.abilities & PICKS_UP

    def step(d, t, other):
        m, dt, d.w = int(t // 60), STEP / 3600, 0
        if d.lost:
            return
        d.follow_pickup(t)
        cap, d.home_load = d.cap_at(t), int(1000 * other + d.heater.w)
        give = at(d.plan["discharge"], m) if d.plan and m >= d.until else FREE
        d.mode = 3 if m < d.until else 4 if d.pickup else int(cap != FREE)
        if give > 0:
            d.w = -int(min(give, 5000, d.home_load, max(0, d.stored - 2000) / dt))
        else:
            d.w = int(min(5000 if cap == FREE else cap, 5000, max(0, 12000 - d.stored) / dt))
        d.stored += d.w * dt * (0.9 if d.w > 0 else 1)
        d.wh += max(d.w, 0) * dt
        d.out += max(-d.w, 0) * dt

    def readings(d):
        return int(d.out), 0, 0, int(d.stored), 2000, zz(d.home_load)


class Grid(Fleet):
    """Streets are (feeder, limit in kW, enrolled homes), or that and the kW of homes that are not enrolled.
    `other` gives each enrolled home's other load at a time, and `outdoor` the temperature."""

    def __init__(f, c, streets, outdoor=flat(-8.0), other=flat(0.8), v1=0.0, seed=1, region=None, floor="", equip=None, batteries=0):
        f.c, f.outdoor, f.other, r = c, outdoor, other, random.Random(seed)
        f.devs, f.by_t, f.feeder, f.limit, f.unenrolled, f.load, f.twin_load, f.dark, f.todo = [], {}, {}, {}, {}, {}, {}, set(), []
        f.meter, f.meter_on, f.extra, f.meter_answers, f.r = None, None, {}, [], r
        T, H, D = (
            ["transformer_id,feeder,kva,limit_kw,region,other_homes"],
            ["home_id,transformer_id,medical,floor_below_c"],
            ["device_id,home_id,kind,rated_kw,strips_kw,capacity_kwh,reserve_kwh"],
        )
        f.batteries = {}
        for i, (feeder, limit, homes, *rest) in enumerate(streets):
            t = f"t{i}"
            f.feeder[t], f.limit[t], f.unenrolled[t], f.by_t[t], f.load[t], f.twin_load[t] = feeder, limit, sum(rest), [], {}, {}
            T.append(f"{t},{feeder},{limit},{limit},{region(feeder) if region else ''},{round(sum(rest) / 2)}")
            for _ in range(homes):
                d = Home(f"h{len(f.devs)}", t, r, r.random() >= v1)
                f.devs.append(d)
                f.by_t[t].append(d)
                if equip:
                    equip(d)
                H.append(f"{d.home},{t},no,{floor}")
                D.append(f"{d.id},{d.home},heat_pump,3,{d.strips},,")
            f.batteries[t] = [Battery(d, r) for d in f.by_t[t][:batteries]]
            D += [f"{b.id},{b.home},battery,5,,13,2" for b in f.batteries[t]]
        f.csv = dict(transformers="\n".join(T), homes="\n".join(H), devices="\n".join(D))
        f.send("fleet", **f.csv)
        f.weather()
        hours = 168
        first = int(c.now()) // 3600 * 3600 - hours * 3600
        ends = [iso(first + (h + 1) * 3600) for h in range(hours)]
        M, X, pool = ["transformer_id,interval_end,load_kw"], ["device_id,interval_end,power_kw,indoor_c"], {}

        def past(d):
            key = d.kind_no, d.needs, r.randrange(5)
            if key not in pool:
                temp, on, pool[key] = 21 + r.random() - 0.5, r.random() < 0.4, []
                for h in range(hours):
                    kw = mean = 0
                    out = outdoor(first + h * 3600 + 1800)
                    for _ in range(20):
                        on = temp < 20.5 or on and temp < 21.5
                        temp += (d.gives * on - d.loss * (temp - out)) / 20 / d.mass
                        kw += d.needs / 1000 * on / 20
                        mean += temp / 20
                    pool[key].append((kw, f",{ends[h]},{kw:.3f},{mean:.2f}"))
            return pool[key]

        f.history = {}
        for t, ds in f.by_t.items():
            total = f.history[t] = [other(first + h * 3600 + 1800) * len(ds) + f.unenrolled[t] + r.gauss(0, 0.2) for h in range(hours)]
            for d in ds:
                for h, (kw, text) in enumerate(past(d)):
                    total[h] += kw
                    X.append(d.id + text)
            M += [f"{t},{ends[h]},{total[h]:.3f}" for h in range(hours)]
        f.send("history", meter_history="\n".join(M), device_history="\n".join(X))
        f.passwords()
        f.home = {d.home: d for d in f.devs}
        f.sel = selectors.DefaultSelector()
        f.gateways = list(c.names)
        f.fresh = []
        for d in f.everything():
            f.dial(d)
        f.c.go()
        for job in (f.loop, f.redial, f.meters):
            threading.Thread(target=job, daemon=True).start()

    def everything(f):
        return f.devs + sum(f.batteries.values(), [])

    def send(f, what, **tables):
        for _ in range(20):
            code, answer = f.c.upload(what, **tables)
            if code not in (0, 429, 503):
                break
            time.sleep(1)
        need(code == 200, f"the import gave {code} {str(answer)[:400]}")
        return answer

    def passwords(f):
        f.pw = {**getattr(f, "pw", {}), **{x["device"]: x["password"] for x in insist(f.c, "POST", "/v1/credentials", {})}}

    def weather(f, back=170, ahead=96):
        now = int(f.c.now()) // 3600 * 3600
        insist(
            f.c,
            "POST",
            "/v1/feeds/weather",
            [{"zone": "default", "points": [{"at": iso(now + h * 3600), "outdoor_c": f.outdoor(now + h * 3600)} for h in range(-back, ahead)]}],
        )

    def do(f, job):
        """Runs a job between two steps of the houses, and returns the time."""
        done = []
        f.todo.append(lambda t: (job(t), done.append(t)))
        while not done:
            time.sleep(0.01)
        return done[0]

    def cut_power(f, ts=None):
        def job(t):
            for x in ts or f.by_t:
                f.dark.add(x)
                for d in f.by_t[x] + f.batteries[x]:
                    d.lost, d.pickup = d.lost or t, None

        return f.do(job)

    def restore_power(f, ts=None):
        def job(t):
            for x in ts or f.by_t:
                f.dark.discard(x)
                for d in f.by_t[x] + f.batteries[x]:
                    d.lost and d.boot(t)

        return f.do(job)

    def rewire(f, d, t):
        f.do(lambda _: (f.by_t[d.t].remove(d), f.by_t[t].append(d), setattr(d, "t", t)))

    def redial(f):
        while not f.c.stop:
            for d in f.everything():
                if d.sock is None and not d.offline and not d.lost:
                    f.dial(d)
            time.sleep(0.3)

    def report(f, d, now):
        d.seq += 1
        d.reported = now
        code = lambda vs, first=1: b"".join(vi((i + first) << 3) + vi(v) for i, v in enumerate(vs) if v)
        body = code([d.boots << 32 | d.seq, int(now * 1000) - 200, d.held, d.declined, d.mode, zz(d.w), int(d.wh), *d.readings()])
        body += b"".join(b"\x7a" + vi(len(n)) + n for n in map(code, d.notes[d.recorded :][:16]))
        if d.asked and d.raw:
            body += vi(16 << 3 | 2) + vi(len(d.raw)) + d.raw
        d.asked = False
        body += code([max(1, int((now - d.booted) * 1000)), d.abilities], 18)
        try:
            d.sock and d.sock.send(pkt(0x30, ms(f"v1/{d.id}/up") + b"\0" + body))
        except OSError:
            f.drop(d)

    def read(f, d):
        try:
            while True:
                got = d.sock.recv(65536)
                if not got:
                    f.drop(d)
                    break
                d.buf += got
        except (ssl.SSLWantReadError, BlockingIOError):
            pass
        except OSError:
            f.drop(d)
        while len(d.buf) >= 2:
            try:
                n, i = rv(d.buf, 1)
            except IndexError:
                return
            if len(d.buf) < i + n:
                return
            kind, body, d.buf = d.buf[0] >> 4, d.buf[i : i + n], d.buf[i + n :]
            if kind == 2:
                d.refused = body[1]
            if kind != 3 or d.lost or d.offline or d.deaf:
                continue
            i = 2 + struct.unpack(">H", body[:2])[0]
            n, i = rv(body, i)
            down, now = fields(body[i + n :]), f.c.now()
            d.recorded = max(d.recorded, min(down.get(4, 0), len(d.notes)))
            d.asked = d.asked or bool(down.get(5))
            if 1 not in down:
                continue
            p = fields(down[1])
            k = fields(p[17]) if 17 in p else None
            plan = dict(
                version=p[1],
                events=ints(p.get(2, b"")),
                adopt_by=p[3],
                cut_end=p.get(4, 0),
                caps=sched(p.get(6, b"")),
                discharge=sched(p.get(7, b"")),
                boost=p.get(8, 0),
                boost_until=p.get(9, 0),
                floor=p.get(10, 0),
                got=now,
                pickup=k and {name: k.get(n + 1, 0) for n, name in enumerate("wait on period until standby over cut".split())},
            )
            if plan["version"] > max(d.held, d.declined):
                plan["adopted"] = now < plan["adopt_by"] * 60
                d.plans.append(plan)
                d.follow_pickup(d.last_tick(now))
                if plan["adopted"]:
                    d.engaged = d.engaged and end_of(d.plan) > now // 60
                    d.held, d.plan, d.raw = plan["version"], plan, down[1]
                else:
                    d.declined = plan["version"]
                f.report(d, now)

    def loop(f):
        t, every = START, max(10, 1.15 * (f.c.speed or 1))
        while not f.c.stop:
            while f.fresh:
                d = f.fresh.pop()
                try:
                    f.sel.register(d.sock, selectors.EVENT_READ, d)
                    d.reported = 0
                except (KeyError, ValueError):
                    pass
            for key, _ in f.sel.select(0.02):
                if key.data.sock:
                    f.read(key.data)
            while t + STEP <= f.c.now():
                while f.todo:
                    f.todo.pop(0)(t)
                m, out, other = int(t // 60), f.outdoor(t), f.other(t)
                for x, ds in list(f.by_t.items()):
                    for d in ds:
                        d.step(t, out)
                    for b in f.batteries[x]:
                        b.step(t, other)
                    rest = 0 if x in f.dark else other * len(ds) + f.unenrolled[x] + f.extra.get(x, 0)
                    f.load[x][m] = f.load[x].get(m, 0) + (rest + sum(d.w for d in ds + f.batteries[x]) / 1000) * STEP / 60
                    f.twin_load[x][m] = f.twin_load[x].get(m, 0) + (rest + sum(d.twin_w for d in ds) / 1000) * STEP / 60
                t += STEP
                f.stepped = t
            now = f.c.now()
            for d in f.everything():
                if d.offline or d.lost:
                    f.drop(d)
                elif d.sock and now - d.reported >= every:
                    f.report(d, now)

    stepped = START

    def meters(f):
        sent = START // 60
        while not f.c.stop:
            time.sleep(0.25)
            m = int(f.stepped // 60)
            if m <= sent:
                continue
            rows = [
                dict(transformer=t, end=iso(k * 60), interval_s=60, load_kw=load[k - 1] and round(load[k - 1] + random.gauss(0, 0.2), 3))
                for k in range(sent + 1, m + 1)
                for t, load in list(f.load.items())
                if k - 1 in load
            ]
            sent = m
            if f.meter:
                rows = [r for r in map(f.meter, rows) if r]
            if rows:
                threading.Thread(
                    target=lambda rows=rows: f.meter_answers.append(f.c.api("POST", "/v1/feeds/meters", rows, on=f.meter_on, timeout=10)), daemon=True
                ).start()

    def wait(f, minutes):
        f.until(f.c.now() + 60 * minutes)

    def until(f, t):
        f.c.until(t)
        while f.stepped < t:
            time.sleep(0.02)

    def quarters(f, ts, a, b, twin=False):
        """The mean load of some transformers in each whole quarter hour from a until b."""
        load = f.twin_load if twin else f.load
        return {
            q * 60: sum(load[t].get(m, 0) for t in ts for m in range(q, q + 15)) / 15
            for q in range(-(-int(a) // 900) * 15, int(min(b, f.stepped)) // 900 * 15, 15)
        }

    def streets(f, *feeders):
        return [t for t in f.by_t if f.feeder[t] in feeders]

    def armed(f, devs=None):
        return all(d.plan and d.plan["pickup"] for d in devs or f.devs if d.abilities)
