"""Adds to _books.py a cluster whose clock can skip a night, and homes with several devices, overrides and one-way links."""

from rig import *
import urllib.parse

CONTROL = "--control" in sys.argv


def verdict(faulty, figure):
    say(("FAULT: " if faulty else "ok: ") + figure)
    sys.exit(1 if faulty else 0)


def need(condition, why):
    if not condition:
        raise RuntimeError("the run did not reach the state that it tests: " + why)


def end_of(p):
    return max([s[-1][0] for s in (p["caps"], p["discharge"]) if s] or [0])


class Servers(Cluster):
    def __init__(s, servers=1, shards=1, speed=60, program=None):
        s.zero, tested = START, sys.argv[1]
        if program:
            sys.argv[1] = program
        Cluster.__init__(s, servers=servers, shards=shards, speed=speed)
        sys.argv[1] = tested

    def now(s):
        return s.zero + (time.time() - s.origin) * s.speed if s.origin else s.zero

    def restart(s, at=None, program=None):
        """Kills every server and starts it again. With `at`, they stay down until then: the simulation's clock is set on, as in the project's upgrade test."""
        for n in s.names:
            s.kill(n)
        if at:
            s.zero += int(at - s.now())
            for n in s.names:
                path = f"{s.dir}/{n}/config.json"
                config = json.load(open(path))
                config["cluster"]["clock"]["start"] = s.zero * 1000
                json.dump(config, open(path, "w"))
        if program:
            s.bin = os.path.abspath(program)
        for n in s.names:
            s.start(n)
        s.ready()

    def get(s, path):
        for _ in range(60):
            code, body = s.api("GET", path)
            if code == 200:
                return body
            time.sleep(0.25)
        raise RuntimeError(f"{path} gave {code} {body}")

    def rows(s, event=1):
        return {r["home"]: r for r in s.get(f"/v1/events/{event}/settlement") or []}

    def final(s, event=1, limit=40):
        end = time.time() + limit
        while True:
            rows = s.rows(event)
            if rows and all(r["final"] for r in rows.values()):
                return rows
            need(time.time() < end, "the settlement is final")
            time.sleep(0.1)

    def record(s, **query):
        return s.get("/v1/record?" + urllib.parse.urlencode(query)) or []

    def counts(s, event=1):
        return s.get(f"/v1/events/{event}")["homes"]

    def release(s, home, token=None, **more):
        return s.ok("POST", f"/v1/homes/{home}/release", dict(request_id=rid(), **more), token=token)

    def move(s, home, to):
        s.ok("PUT", f"/v1/homes/{home}/transformer", dict(transformer=to))

    def load(s, query="", **tables):
        """Imports the fleet, and insists on success."""
        code, body = s.upload("fleet" + query, **tables)
        need(code == 200, f"an import gave {code} {body}")
        return body

    def listed(s, what, key):
        return {r[key]: r for r in s.get("/v1/fleet/" + what) or []}

    def limit(s, t):
        return next(x for x in s.get("/v1/transformers") if x["id"] == t)["limit_kw"]


def office(homes=8, shards=1):
    """One server with a small fleet and no device connected: t0 and t1, homes h0.. behind t0, and a heat pump d0.. in each."""
    c = Servers(shards=shards, speed=1)
    c.load(
        transformers="transformer_id,feeder,kva\nt0,oak,50\nt1,oak,50",
        homes="home_id,transformer_id,medical\n" + "".join(f"h{i},t0,no\n" for i in range(homes)),
        devices="device_id,home_id,kind,rated_kw\n" + "".join(f"d{i},h{i},heat_pump,3\n" for i in range(homes)),
    )
    c.go()
    return c


class Town(Fleet):
    """The rig's fleet, whose devices also send notes. A device that is `mute` hears but is not heard, and one that is `stuck` heats whatever its plan says."""

    def __init__(f, c, **k):
        k = dict(dict(feeders=1, per_feeder=2, kva=75), **k)
        Fleet.__init__(f, c, **k)

    def dial(f, d):
        if not hasattr(d, "notes"):
            d.notes, d.recorded, d.until, d.mute, d.stuck, d.setpoint, d.holds_notes = [], 0, 0, False, False, 21, False
            d.cap = lambda m: at(d.plan["caps"], m) if d.plan and m >= d.until and not d.stuck else FREE
        Fleet.dial(f, d)

    def add(f, id, home, kind="heat_pump", replaces="none", like=None):
        """Enrols and connects one more heater."""
        f.c.load("?confirm=true", devices=f"device_id,home_id,kind,rated_kw,replaces\n{id},{home},{kind},3,{replaces}")
        d = Dev(id, home, f.home[home].t, random.Random(id))
        if like:
            d.temp, d.calling = like.temp, like.calling
        f.pw[id] = f.c.ok("POST", "/v1/credentials", dict(devices=[id]))[0]["password"]
        f.dial(d)
        f.by_t[d.t] = f.by_t[d.t] + [d]
        f.devs = f.devs + [d]
        return d

    def override(f, d):
        now = f.c.now()
        need(d.plan and end_of(d.plan) * 60 > now, f"{d.id} holds a plan")
        d.until = end_of(d.plan)
        d.notes.append([len(d.notes) + 1, 1, int(now * 1000), d.held, d.until])

    def cut(f, start, minutes, devs=None):
        """The devices whose present plans hold them off for all of a span."""
        return [d for d in devs or f.devs if d.plan and all(at(d.plan["caps"], start // 60 + m) == 0 for m in range(minutes))]

    def drew(f, d, a, b):
        return sum(d.by_min.get(m, 0) for m in range(a // 60, b // 60)) / 1000

    def report(f, d, now):
        d.seq += 1
        d.reported = now
        if d.stuck:
            d.temp = 20.4
        if d.mute:
            return
        heat, code = d.kind == "heat", lambda vs: b"".join(bytes([(i + 1) << 3]) + vi(v) for i, v in enumerate(vs) if v)
        body = code(
            [
                d.seq,
                int(now * 1000) - 200,
                d.held,
                d.declined,
                3 if now // 60 < d.until else d.mode,
                zz(d.w),
                int(d.wh),
                int(d.out),
                heat and zz(int((d.temp + d.setpoint - 21) * 100)),
                heat and zz(int(d.setpoint * 100)),
                not heat and int(d.stored),
                not heat and 2000,
                not heat and zz(int(f.other * 1000 + d.mate.w)),
            ]
        )
        if not d.holds_notes:
            body += b"".join(b"\x7a" + vi(len(n)) + n for n in map(code, d.notes[d.recorded :][:16]))
        try:
            d.sock and d.sock.send(pkt(0x30, ms(f"v1/{d.id}/up") + b"\0" + body))
        except (OSError, AttributeError):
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
        except (OSError, AttributeError):
            f.drop(d)
        while len(d.buf) >= 2:
            try:
                n, i = rv(d.buf, 1)
            except IndexError:
                return
            if len(d.buf) < i + n:
                return
            kind, body, d.buf = d.buf[0] >> 4, d.buf[i : i + n], d.buf[i + n :]
            if kind != 3:
                continue
            i = 2 + struct.unpack(">H", body[:2])[0]
            n, i = rv(body, i)
            down = fields(body[i + n :])
            now = f.c.now()
            d.recorded = max(d.recorded, min(down.get(4, 0), len(d.notes)))
            if 1 in down and (p := fields(down[1]))[1] > max(d.held, d.declined):
                plan = dict(
                    version=p[1],
                    events=ints(p.get(2, b"")),
                    adopt_by=p[3],
                    caps=sched(p.get(6, b"")),
                    discharge=sched(p.get(7, b"")),
                    floor=p.get(10, 250),
                    got=now,
                )
                if now < plan["adopt_by"] * 60:
                    d.held, d.plan = plan["version"], plan
                else:
                    d.declined = plan["version"]
                d.plans.append(plan)
                f.report(d, now)

    def skip(f, to, program=None):
        """The servers are down until `to`. Each heater's total goes on by what its house needs meanwhile, and makes up its debt."""
        hours = (to - f.c.now()) / 3600
        for n in f.c.names:
            f.c.kill(n)
        for d in f.devs:
            if d.kind == "heat":
                warmed = d.twin - d.temp
                d.temp = d.twin
                d.wh += 1000 * (0.1 * (21 - f.outdoor) * hours + 5 * warmed) / 2.4
        f.c.restart(to, program)


def event(c, minutes=30, kw=1.2, notice=5, **more):
    """Calls an event after the devices' first reports, and returns its start and end once they are armed."""
    c.until(START + 180)
    start = c.soon(notice + 1)
    e = c.call(start, minutes, kw, **more)
    need(e["decision"] != "refused", f"the call is admitted: {e}")
    c.wait(2)
    return start, start + 60 * minutes


def show(r):
    return r and {k: round(v, 3) if isinstance(v, float) else v for k, v in r.items() if k not in ("event", "transformer")}
