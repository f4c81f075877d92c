"""Adds to rig.py thermostats with notes, overrides, setpoints, power cuts, wrong clocks and slow links, and one device driven by hand."""

import heapq, itertools
from rig import *

CONTROL = "--control" in sys.argv
OVERRIDE, FLOOR_RUN, FALLBACK, HELD, RESTART, POWER_CUT = range(1, 7)


def code(values):
    return b"".join(vi(k << 3) + vi(int(v)) for k, v in values if v)


def note_bytes(n):
    b = code(enumerate(n, 1))
    return b"\x7a" + vi(len(b)) + b


def end_of(p):
    return max([s[-1][0] for s in (p["caps"], p["discharge"]) if s] or [0])


def plan_of(b):
    p = fields(b)
    return dict(
        version=p[1],
        events=ints(p.get(2, b"")),
        adopt_by=p[3],
        cut_end=p.get(4, 0),
        caps=sched(p.get(6, b"")),
        discharge=sched(p.get(7, b"")),
        floor=p.get(10, 0),
    )


def holds(p, a, b):
    return any(at(p["caps"], m) == 0 for m in range(int(a // 60), int(b // 60)))


def downlinks(d):
    """Takes the whole packets out of d.buf, and yields the fields of each downlink."""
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
        if kind == 3:
            i = 2 + struct.unpack(">H", body[:2])[0]
            n, i = rv(body, i)
            yield fields(body[i + n :])


def verdict(fault, text):
    say(("FAULT: " if fault else "ok: ") + text)
    sys.exit(1 if fault else 0)


Dev.setpoint, Dev.skew, Dev.delay, Dev.doubt, Dev.until, Dev.fault, Dev.recorded, Dev.booted = 21, 0, 0, 0, 0, 0, 0, START - 86400
Dev.dark = Dev.defies = Dev.deaf = False
Dev.notes = ()


class Homes(Fleet):
    """Heat pumps only. Set on a device: setpoint; skew, the seconds that its clock is ahead; delay, the seconds that each message takes;
    doubt, the seconds by which it may be later than its clock says; dark, for no power; defies; deaf; fault; mangle."""

    def __init__(f, c, prepare=None, **k):
        f.queue, f.tick, f.todo, f.prepare = [], itertools.count(), [], prepare
        Fleet.__init__(f, c, **k)

    def dial(f, d):
        if d.notes == ():
            d.notes = []
            if f.prepare:
                f.prepare(d)
        if not d.offline:
            Fleet.dial(f, d)

    def do(f, job):
        """Runs a job between two steps of the devices."""
        done = threading.Event()
        f.todo.append((job, done))
        if not done.wait(20):
            raise RuntimeError("the devices have stopped")

    def note(f, d, kind, when, until=0):
        d.notes.append([len(d.notes) + 1, kind, int(when * 1000), d.held, until])

    def override(f, d):
        d.until = end_of(d.plan)
        f.note(d, OVERRIDE, f.c.now(), d.until)

    def wipe(f, d):
        """A factory reset that keeps the password."""
        f.drop(d)
        d.seq = d.held = d.declined = d.until = d.recorded = 0
        d.plan = None
        d.notes = []
        d.booted = f.c.now()

    def carry(f, d, job):
        if d.delay:
            heapq.heappush(f.queue, (f.c.now() + d.delay, next(f.tick), job))
        else:
            job()

    def report(f, d, now):
        d.seq += 1
        d.reported = now
        r = dict(
            seq=d.seq,
            at=int((now + d.skew) * 1000) - 200,
            held=d.held,
            declined=d.declined,
            mode=d.mode,
            power=d.w,
            drawn=d.wh,
            indoor=int(d.temp * 100),
            setpoint=int(d.setpoint * 100),
            fault=d.fault,
            uptime=int((now - d.booted) * 1000) + 1,
        )
        if d.mangle:
            d.mangle(d, r)
        body = code(
            [
                (1, r["seq"]),
                (2, r["at"]),
                (3, r["held"]),
                (4, r["declined"]),
                (5, r["mode"]),
                (6, zz(r["power"])),
                (7, r["drawn"]),
                (9, zz(r["indoor"])),
                (10, zz(r["setpoint"])),
                (17, r["fault"]),
                (18, r["uptime"]),
            ]
        ) + b"".join(map(note_bytes, d.notes[d.recorded :][:16]))

        def send():
            try:
                d.sock and d.sock.send(pkt(0x30, ms(f"v1/{d.id}/up") + b"\0" + body))
            except OSError:
                f.drop(d)

        f.carry(d, send)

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
        for down in downlinks(d):
            if not d.deaf:
                f.carry(d, lambda down=down: f.take(d, down))

    def take(f, d, down):
        now = f.c.now()
        if d.recorded < down.get(4, 0) <= len(d.notes):
            d.recorded = down[4]
        if 1 in down and not d.fault and (plan := plan_of(down[1]))["version"] > max(d.held, d.declined):
            plan.update(got=now, setpoint=d.setpoint, adopted=now + d.skew + d.doubt < plan["adopt_by"] * 60)
            d.plans.append(plan)
            if plan["adopted"]:
                d.held, d.plan = plan["version"], plan
            else:
                d.declined = plan["version"]
            f.report(d, now)

    def loop(f):
        last, every = f.c.now(), max(10, 0.3 * (f.c.speed or 1))
        while not f.c.stop:
            while f.fresh:
                d = f.fresh.pop()
                try:
                    f.sel.register(d.sock, selectors.EVENT_READ, d)
                except (KeyError, ValueError):
                    pass
            for key, _ in f.sel.select(0.02):
                if key.data.sock:
                    f.read(key.data)
            while f.todo:
                job, done = f.todo.pop(0)
                job()
                done.set()
            now = f.c.now()
            while f.queue and f.queue[0][0] <= now:
                heapq.heappop(f.queue)[2]()
            if now - last < 10:
                continue
            dt, m0, last = min(now - last, 600) / 3600, int(last // 60), now
            for t, ds in f.by_t.items():
                kwh = (f.other * f.n + f.extra.get(t, 0)) * dt
                for d in ds:
                    e = d.w * dt
                    kwh += e / 1000
                    d.wh += e
                    d.by_min[m0] = d.by_min.get(m0, 0) + e
                    d.temp += (2.4 * d.w / 1000 - 0.1 * (d.temp - f.outdoor)) * dt / 5
                    d.coldest = min(d.coldest, d.temp)
                    d.twin += (2.4 * d.twin_w / 1000 - 0.1 * (d.twin - f.outdoor)) * dt / 5
                    d.twin_by_min[m0] = d.twin_by_min.get(m0, 0) + d.twin_w * dt
                    low, high, m = d.setpoint - 0.5, d.setpoint + 0.5, int((now + d.skew) // 60)
                    d.twin_on = d.twin < low or d.twin_on and d.twin < high
                    d.twin_w = 3000 * (d.twin_on and not d.dark)
                    planned = d.cap(m) if m >= d.until else FREE
                    cap = FREE if d.defies else planned
                    d.calling = d.temp < low or (d.calling or cap == 0) and d.temp < high
                    floor = d.setpoint - d.plan["floor"] / 100 if cap != FREE else -99
                    d.floor = d.temp < floor or d.floor and d.temp < floor + 0.3
                    d.w = 3000 * (not d.dark and (d.floor or d.calling and (cap == FREE or cap >= 3000)))
                    d.mode = 3 if m < d.until else 2 if d.floor else int(planned != FREE)
                    if cap == 0 and not d.floor:
                        d.off_min.add(int(now // 60))
                    if d.offline or d.dark:
                        f.drop(d)
                    elif now - d.reported >= every:
                        f.report(d, now)
                x = f.load[t].setdefault(m0, [0, 0])
                x[0] += kwh
                x[1] += dt

    def view(f, d):
        return f.c.ok("GET", f"/v1/homes/{d.home}")["devices"][0]

    def doubts(f):
        return {s["id"]: s.get("reason") for s in f.c.ok("GET", "/v1/quality?kind=device&limit=1000").get("sources") or []}


class Hand:
    """One connection, over which a script sends reports of its own making."""

    def __init__(h, c, device, password, port=None):
        h.c, h.id, h.buf, h.seq, h.refused, h.closed = c, device, b"", 0, None, False
        h.sock = c.tls.wrap_socket(socket.create_connection(("127.0.0.1", port or c.port["a"] + 3), 5), server_hostname="127.0.0.1")
        h.sock.sendall(
            pkt(0x10, ms("MQTT") + bytes([5, 0xC2, 1, 44, 0]) + ms("") + ms(device) + ms(password)) + pkt(0x82, b"\0\1\0" + ms(f"v1/{device}/down") + b"\0")
        )
        end = time.time() + 10
        while h.refused is None and not h.closed and time.time() < end:
            h.hear(0.05)

    @staticmethod
    def login(c, device, password, port=None):
        for _ in range(60):
            try:
                if (h := Hand(c, device, password, port)).refused == 0:
                    return h
            except OSError:
                pass
            time.sleep(0.3)
        raise RuntimeError(device + " cannot log in")

    def say(h, notes=(), held=0, indoor=2100, setpoint=2100, mode=0, more=b""):
        h.seq += 1
        body = (
            code([(1, h.seq), (2, h.c.now() * 1000 - 200), (3, held), (5, mode), (7, 1000), (9, zz(indoor)), (10, zz(setpoint))])
            + b"".join(map(note_bytes, notes))
            + more
        )
        try:
            h.sock.sendall(pkt(0x30, ms(f"v1/{h.id}/up") + b"\0" + body))
        except OSError:
            h.closed = True

    def hear(h, seconds):
        end = time.time() + seconds
        while not h.closed and (left := end - time.time()) > 0:
            h.sock.settimeout(left)
            try:
                got = h.sock.recv(65536)
                h.buf += got
                h.closed = not got
            except TimeoutError:
                pass
            except OSError:
                h.closed = True
        return list(downlinks(h))

    def deliver(h, notes, tries=10, **k):
        """Repeats notes until a downlink covers them, as a device does. It returns whether one did."""
        for _ in range(tries):
            h.say(notes, **k)
            if any(down.get(4, 0) == notes[-1][0] for down in h.hear(0.5)):
                return True
        return False


def enrol(c, *devices, first=True):
    """Enrols each (device, home) behind transformer t0, and returns the passwords."""
    homes = dict.fromkeys(h for _, h in devices)
    tables = dict(
        homes="home_id,transformer_id,medical\n" + "".join(f"{h},t0,no\n" for h in homes),
        devices="device_id,home_id,kind,rated_kw\n" + "".join(f"{d},{h},resistance,3\n" for d, h in devices),
    )
    if first:
        tables["transformers"] = "transformer_id,feeder,kva\nt0,f0,50"
    a = c.upload("fleet", **tables)
    assert a[0] == 200, a
    return {x["device"]: x["password"] for x in c.ok("POST", "/v1/credentials", {})}


def notes_of(c, home, kind="note"):
    return [e["note"] for e in c.ok("GET", f"/v1/record?home={home}&kind={kind}") or [] if e.get("note")]
