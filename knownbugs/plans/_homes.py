"""Adds to rig.py devices that follow docs/protocol.md more closely: preheating, minimum run and rest, strips, overrides and
sending a plan back. Houses are stepped every 30 s of the cluster's time, so the figures do not depend on the machine's load."""

from rig import *

CONTROL = "--control" in sys.argv
STEP = 30


def end_of(p):
    return max([s[-1][0] for s in (p["caps"], p["discharge"]) if s] or [0]) if p else 0


def show(p):
    if not p:
        return "no plan"
    return f"v{p['version'] & 0xFFFFFFFF} events {p['events']} cut_end {hm(p['cut_end'] * 60)} caps " + " ".join(
        f"{hm(m * 60)}={'free' if w < 0 else w}" for m, w in p["caps"]
    )


def verdict(faulty, text):
    say(("FAULT: " if faulty else "ok: ") + text)
    sys.exit(1 if faulty else 0)


def change(c, event, **what):
    return c.ok("POST", f"/v1/events/{event}/changes", dict(request_id=rid(), **what))


def equip(d):
    if hasattr(d, "needs"):
        return
    # needs: what it draws, and so the least cap under which it runs; gives: its heat in kW
    d.needs, d.gives, d.setpoint, d.settles, d.twin_settles = 3000 if d.kind == "heat" else 1, 7.2, 21.0, 0, 0
    d.until, d.notes, d.recorded, d.returns_plan, d.raw, d.lag, d.floor_min, d.temps = 0, [], 0, True, None, 0, set(), {}
    d.one_plan = False  # it loses its link once it has acknowledged a plan


def advance(f, d, t):
    """Runs one device for STEP seconds from t, and returns its watts and those of its twin, which gets no plans."""
    m, dt = int(t // 60), STEP / 3600
    plan = d.plan if m >= d.until else None
    cap = at(plan["caps"], m) if plan else FREE
    d.mode = 3 if m < d.until else int(cap != FREE)
    twin = 0
    if d.kind == "heat":
        target = d.setpoint + (plan["boost"] / 100 if cap != FREE and m < plan["boost_until"] else 0)
        held = 0 <= cap < d.needs
        d.calling = d.temp < target - 0.5 or (d.calling or held) and d.temp < target + 0.5
        floor = d.setpoint - plan["floor"] / 100 if cap != FREE else -99
        d.floor = d.temp <= floor or d.floor and d.temp < floor + 0.3
        fits = d.w > 0 or not plan or all(not 0 <= at(plan["caps"], m + k) < d.needs for k in range(5))
        on = d.floor or d.calling and not held and fits
        if on != (d.w > 0) and (t >= d.settles or held and not on):
            d.w, d.settles = d.needs * on, t + 300
        d.w = d.needs * (d.w > 0)
        if d.floor:
            d.mode = 2
            d.floor_min.add(m)
        if held:
            d.off_min.add(m)
        d.temp += (d.gives * (d.w > 0) - 0.1 * (d.temp - f.outdoor)) * dt / 5
        d.coldest = min(d.coldest, d.temp)
        d.temps[m] = d.temp
        d.twin_on = d.twin < d.setpoint - 0.5 or d.twin_on and d.twin < d.setpoint + 0.5
        d.twin += (d.gives * d.twin_on - 0.1 * (d.twin - f.outdoor)) * dt / 5
        twin = d.needs * d.twin_on
    else:
        give = at(plan["discharge"], m) if plan else FREE
        if give > 0:
            d.mode = 1
        d.w = (
            -int(min(give, 3000, f.other * 1000 + d.mate.w))
            if give > 0 and d.stored > 2000
            else (3000 if cap == FREE else min(cap, 3000))
            if d.stored < 9000
            else 0
        )
        d.stored += d.w * dt * (0.9 if d.w > 0 else 1)
    e = d.w * dt
    d.wh += max(e, 0)
    d.out += max(-e, 0)
    d.by_min[m] = d.by_min.get(m, 0) + e
    d.twin_by_min[m] = d.twin_by_min.get(m, 0) + twin * dt
    return d.w, twin


class Homes(Fleet):
    def __init__(f, c, **k):
        f.twin_load, f.coasting, f.lock, f.later, f.t = {}, False, threading.RLock(), [], START
        Fleet.__init__(f, c, **k)

    def dial(f, d):
        equip(d)
        Fleet.dial(f, d)

    def add(f, id, home, like):
        """Connects a device that has just been enrolled, in the house that `like` was in."""
        d = Dev(id, home, like.t, random.Random(1))
        d.temp, d.twin = like.temp, like.twin
        f.pw.update({x["device"]: x["password"] for x in f.c.ok("POST", "/v1/credentials", {})})
        equip(d)
        with f.lock:
            f.devs = f.devs + [d]
            f.by_t[d.t].append(d)
        return d

    def report(f, d, now, plan=False):
        d.seq += 1
        d.reported = now
        heat = d.kind == "heat"
        vals = [
            d.seq,
            int(now * 1000) - 200,
            d.held,
            d.declined,
            d.mode,
            zz(int(d.w)),
            int(d.wh),
            int(d.out),
            heat and zz(int(d.temp * 100)),
            heat and zz(int(d.setpoint * 100)),
            not heat and int(d.stored),
            not heat and 2000,
            not heat and zz(int(f.other * 1000 + d.mate.w)),
        ]
        code = lambda vs: b"".join(bytes([(i + 1) << 3]) + vi(v) for i, v in enumerate(vs) if v)
        body = code(vals) + b"".join(b"\x7a" + vi(len(n)) + n for n in map(code, d.notes[d.recorded :][:16]))
        if plan and d.raw:
            body += vi(16 << 3 | 2) + vi(len(d.raw)) + d.raw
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
            if kind != 3 or d.offline:
                continue
            i = 2 + struct.unpack(">H", body[:2])[0]
            n, i = rv(body, i)
            down = fields(body[i + n :])
            if d.lag:
                f.later.append((f.c.now() + d.lag, d, down))
            else:
                f.take(d, down)

    def take(f, d, down):
        now = f.c.now()
        d.recorded = max(d.recorded, min(down.get(4, 0), len(d.notes)))
        if 1 in down and (p := fields(down[1]))[1] > max(d.held, d.declined):
            plan = dict(
                version=p[1],
                events=ints(p.get(2, b"")),
                adopt_by=p[3],
                cut_end=p.get(4, 0),
                restart=p.get(5, 0),
                caps=sched(p.get(6, b"")),
                discharge=sched(p.get(7, b"")),
                boost=p.get(8, 0),
                boost_until=p.get(9, 0),
                floor=p.get(10, 0),
                fallback=[p.get(k, 0) for k in (12, 13, 14, 15)],
                got=now,
                adopted=now < p[3] * 60,
            )
            if plan["adopted"]:
                d.held, d.plan, d.raw = p[1], plan, down[1]
            else:
                d.declined = p[1]
            d.plans.append(plan)
            f.report(d, now)
            d.offline = d.one_plan
        if down.get(5) and d.returns_plan:
            f.report(d, now, True)

    def step(f):
        m = int(f.t // 60)
        for t, ds in f.by_t.items():
            base = f.other * f.n + f.extra.get(t, 0)
            draws = [advance(f, d, f.t) for d in ds]
            for k, load in enumerate((f.load[t], f.twin_load.setdefault(t, {}))):
                x = load.setdefault(m, [0, 0])
                x[0] += base + sum(w[k] for w in draws) / 1000
                x[1] += 1
        f.t += STEP

    def loop(f):
        every = max(10, 1.15 * f.c.speed)
        while not f.c.stop and not f.coasting:
            while f.fresh:
                d = f.fresh.pop()
                try:
                    f.sel.register(d.sock, selectors.EVENT_READ, d)
                except (KeyError, ValueError):
                    pass
            ready = f.sel.select(0.02)
            with f.lock:
                if f.coasting:
                    break
                now = f.c.now()
                while f.t <= now:
                    f.step()
                for key, _ in ready:
                    if key.data.sock:
                        f.read(key.data)
                due, f.later = [x for x in f.later if x[0] <= now], [x for x in f.later if x[0] > now]
                for _, d, down in due:
                    f.take(d, down)
                for d in f.devs:
                    if d.offline:
                        f.drop(d)
                    elif now - d.reported >= every:
                        f.report(d, now)

    def coast(f, until):
        """Cuts every link for good, and runs the houses on the plans that they hold until the given time, at once."""
        with f.lock:
            f.coasting = f.c.stop = True
            while f.t < until:
                f.step()

    def peak(f, t, a, b, window=15, twin=False):
        """A transformer's highest mean load over `window` minutes, and when that began."""
        load = (f.twin_load if twin else f.load)[t]
        ms_ = [m for m in range(int(a // 60), int(b // 60)) if m in load]
        kw = [load[m][0] / load[m][1] for m in ms_]
        return max((round(sum(kw[i : i + window]) / window, 1), hm(ms_[i] * 60)) for i in range(len(kw) - window + 1))

    def over(f, t, a, b, limit):
        return sum(f.kw(t, m) > limit for m in range(int(a // 60), int(b // 60)) if m in f.load[t])
