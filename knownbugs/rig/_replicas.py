"""Adds to rig.py what the scripts of this folder share: devices of protocol version 2, which can ask the time and tell of a power cut, and small functions."""

from rig import *

CONTROL = "--control" in sys.argv
os.environ.setdefault("GOMAXPROCS", "2")


def verdict(fault, text):
    say(("FAULT: " if fault else "ok: ") + text)
    sys.exit(1 if fault else 0)


def within(seconds, test, every=0.25):
    """Whether test comes true in that time."""
    end = time.time() + seconds
    while not test():
        if time.time() > end:
            return False
        time.sleep(every)
    return True


def need(holds, what):
    if not holds:
        raise RuntimeError("could not set up: " + what)


def log(c, n):
    return open(f"{c.tmp}/{n}.log").read()


def sure(c, method, path, body=None, on=None, seconds=60):
    """Repeats a request through 503s and lost connections."""
    end = time.time() + seconds
    while True:
        code, answer = c.api(method, path, body, on=on, timeout=30)
        if code in (200, 204):
            return answer
        if code not in (0, 503) or time.time() > end:
            raise RuntimeError(f"{method} {path} gave {code} {str(answer)[:400]}")
        time.sleep(0.5)


def alarms(c, code, on=None):
    status, all_ = c.api("GET", "/v1/alarms", on=on, timeout=20)
    return [a for a in all_ if a["code"] == code] if status == 200 else []


def whole(c, on=None):
    """Whether every server is up and voting, and no other is listed."""
    code, view = c.api("GET", "/v1/cluster", on=on, timeout=10)
    return code == 200 and len(view["members"]) == len(c.names) and all(m["up"] and m["voter"] and not m.get("gated") for m in view["members"])


def new_disk(c, n):
    """Stops a server, empties its store, and starts it again, as the runbook for a lost disk says."""
    c.kill(n)
    shutil.rmtree(f"{c.dir}/{n}/store")
    c.start(n)
    c.ready([n], 90)
    need(within(60, lambda: whole(c, n)), f"{n} rejoining")


def tagged(values):
    return b"".join(vi(k << 3) + vi(int(v)) for k, v in sorted(values.items()) if v)


def end_of(plan):
    return max([s[-1][0] for s in (plan["caps"], plan["discharge"]) if s] or [0])


class Homes(Fleet):
    """Devices that declare Resumes, Episodes and PicksUp. Their clocks are right. With `asking` they ask the time, and keep in `told` how far ahead each answer was."""

    asking = False

    def dial(f, d):
        if not hasattr(d, "notes"):
            d.notes, d.recorded, d.told = [], 0, []
        Fleet.dial(f, d)

    def report(f, d, now):
        d.seq += 1
        d.reported = now
        v = {1: d.seq, 2: int(now * 1000) - 200, 3: d.held, 4: d.declined, 5: d.mode, 6: zz(int(d.w)), 7: d.wh, 8: d.out, 14: f.asking and d.seq, 19: 13}
        v.update({9: zz(int(d.temp * 100)), 10: zz(2100)} if d.kind == "heat" else {11: max(d.stored, 0), 12: 2000, 13: zz(int(f.other * 1000 + d.mate.w))})
        body = tagged(v) + b"".join(b"\x7a" + vi(len(n)) + n for n in (tagged(dict(enumerate(x, 1))) for x in d.notes[d.recorded :][:16]))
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
            if kind != 3:
                continue
            i = 2 + struct.unpack(">H", body[:2])[0]
            n, i = rv(body, i)
            down, now = fields(body[i + n :]), f.c.now()
            d.recorded = max(d.recorded, min(down.get(4, 0), len(d.notes)))
            if down.get(2):
                d.told.append(down[2] / 1000 - now)
            if 1 in down:
                p = fields(down[1])
                plan = dict(
                    version=p[1],
                    events=ints(p.get(2, b"")),
                    adopt_by=p.get(3, 0),
                    caps=sched(p.get(6, b"")),
                    discharge=sched(p.get(7, b"")),
                    floor=p.get(10, 250),
                    pickup=17 in p and fields(p[17]),
                    got=now,
                )
                if plan["version"] > max(d.held, d.declined):
                    plan["adopted"] = now < plan["adopt_by"] * 60
                    if plan["adopted"]:
                        d.held, d.plan = plan["version"], plan
                    else:
                        d.declined = plan["version"]
                    d.plans.append(plan)
                    f.report(d, now)

    def held(f):
        """The devices that are under a cap now."""
        return [d for d in f.devs if d.cap(int(f.c.now() // 60)) != FREE]

    def mean_kw(f, t, a, b):
        got = [x for x in (f.kw(t, m) for m in range(int(a // 60), int(b // 60))) if x is not None]
        return sum(got) / max(len(got), 1)

    def power_cut(f, devices, minutes):
        """The devices draw nothing and are silent for so long, as their meter shows. Then they tell of it."""
        lost, ts = f.c.now(), {d.t for d in devices}
        for d in devices:
            d.offline, d.cap = True, lambda m: 0
        for t in ts:
            f.extra[t] = -f.other * f.n
        f.c.wait(minutes)
        for t in ts:
            f.extra[t] = 0
        for d in devices:
            d.notes.append([len(d.notes) + 1, 6, int(lost * 1000), d.held, int(f.c.now() // 60) + 1])
            d.offline = False
            del d.cap


class DayOld(Cluster):
    """Its simulated clock starts two days in, so that the time can be set back."""

    def __init__(s, **k):
        Cluster.__init__(s, **k)
        s.origin = round(time.time() - 2 * 86400 / s.speed, 3)
        s.ok("PUT", "/v1/simulation/clock", {"origin": datetime.datetime.fromtimestamp(s.origin, datetime.timezone.utc).isoformat()})
        time.sleep(3)

    def go(s):
        pass


def ahead(c, on=None):
    """By how many seconds the cluster's time is ahead, or None if it is not known."""
    code, status = c.api("GET", "/v1/status", on=on, timeout=10)
    return uniso(status["now"]) - c.now() if code == 200 and not status.get("time_unsure") else None


def restart_all(c, hours=0):
    """Kills every server, and starts them with clocks that are so many of the cluster's hours ahead."""
    import wallclock

    for n in c.names:
        c.kill(n)
    for n in c.names:
        wallclock.start(c, n, hours * 3600 // c.speed)
    need(within(60, lambda: c.api("GET", "/v1/events", timeout=5)[0] == 200), "the restart")


def set_clocks(c, hours=0):
    """Steps the clocks of servers that restart_all has started."""
    import wallclock

    for p in c.procs.values():
        wallclock.skew(p.pid, hours * 3600 // c.speed)


def right(c):
    off = ahead(c)
    return off is not None and abs(off) < 90


def settled(c, event):
    return sum(r["reduction_kwh"] for r in sure(c, "GET", f"/v1/events/{event}/settlement"))


def over_memory(c, mib):
    """The servers that have stopped, or have used more than so much."""
    return [n for n in c.names if c.procs[n].poll() is not None or (c.mem(n) or 0) > mib]


def book_tomorrow(c, transformer):
    """Gives a transformer room, and books a small event on it."""
    sure(c, "POST", f"/v1/transformers/{transformer}/derate", dict(request_id=rid(), limit_kw=80))
    need(within(40, lambda: c.call(c.soon(22 * 60), 30, 0.1, scope=[transformer])["decision"] != "refused", 2), "an event")
