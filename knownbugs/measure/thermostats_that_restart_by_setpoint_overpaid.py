#!/usr/bin/env python3
"""After a flicker of a minute, each thermostat has lost its call, and heats if its room is below the setpoint.
Expected: a cut an hour later gives its promise, and is paid about what it gave. With --control thermostats keep their call."""

from _public import *


def option(name: str, default: int) -> int:
    return int(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else default


DARK, KEEPS, REST = {f"t{i}" for i in range(6)}, CONTROL, option("--rest", 300)
FAILS = START + 70 * 60 + 10
BACK = FAILS + 60


def encode(values: dict[int, int]) -> bytes:
    return b"".join(vi(k << 3) + vi(v) for k, v in values.items() if v)


class Street(Fleet):
    """Unlike houses, each with a twin that gets no plan. Both lose power for a minute on the transformers in DARK."""

    def report(f, d: Dev, now: float) -> None:
        hit = d.t in DARK and now >= FAILS
        if hit and now < BACK:
            return
        d.seq, d.reported = d.seq + 1, now
        uptime = int(1000 * (now - (BACK if hit else START - 86400)))
        body = encode({1: d.seq, 2: int(now * 1000) - 200, 3: d.held, 4: d.declined, 5: d.mode, 6: zz(d.w), 7: int(d.wh)})
        body += encode({9: zz(round(d.temp * 100)), 10: zz(2100), 18: uptime})
        if hit and now < BACK + 120:
            note = encode({1: 1, 2: 6, 3: FAILS * 1000, 5: BACK // 60 + 1})
            body += b"\x7a" + vi(len(note)) + note
        try:
            if d.sock:
                d.sock.send(pkt(0x30, ms(f"v1/{d.id}/up") + b"\0" + body))
        except OSError:
            f.drop(d)

    def loop(f) -> None:
        last, r = f.c.now(), random.Random(5)
        houses = {d.id: (r.uniform(0.08, 0.12), r.uniform(4, 6)) for d in f.devs}
        while not f.c.stop:
            while f.fresh:
                d = f.fresh.pop()
                try:
                    f.sel.register(d.sock, selectors.EVENT_READ, d)
                except (KeyError, ValueError):
                    pass
            for key, _ in f.sel.select(0.03):
                if key.data.sock:
                    f.read(key.data)
            now = f.c.now()
            if now - last < 8:
                continue
            dt, was = (now - last) / 3600, int(last // 60)
            for t, devs in f.by_t.items():
                hit = t in DARK and now >= FAILS
                kwh, runs = f.other * f.n * dt * (not hit or now >= BACK), not hit or now >= BACK + REST
                for d in devs:
                    (loss, mass), cap = houses[d.id], d.cap(int(now // 60))
                    kwh, d.wh = kwh + d.w * dt / 1000, d.wh + d.w * dt
                    d.by_min[was] = d.by_min.get(was, 0) + d.w * dt
                    d.twin_by_min[was] = d.twin_by_min.get(was, 0) + d.twin_w * dt
                    d.temp += (2.4 * d.w / 1000 - loss * (d.temp - f.outdoor)) * dt / mass
                    d.twin += (2.4 * d.twin_w / 1000 - loss * (d.twin - f.outdoor)) * dt / mass
                    if hit and last < BACK and not KEEPS:
                        d.twin_on, d.calling = d.twin < 21, d.temp < 21
                    d.twin_on = d.twin < 20.5 or d.twin_on and d.twin < 21.5
                    d.calling = d.temp < 20.5 or (d.calling or cap == 0) and d.temp < 21.5
                    floor = 21 - d.plan["floor"] / 100 if cap != FREE else -99
                    d.floor = d.temp < floor or d.floor and d.temp < floor + 0.3
                    d.w, d.twin_w = 3000 * (runs and (d.floor or d.calling and (cap == FREE or cap >= 3000))), 3000 * (runs and d.twin_on)
                    d.mode = 2 if d.floor else int(cap != FREE)
                    if now - d.reported >= 19:
                        f.report(d, now)
                load = f.load[t].setdefault(was, [0, 0])
                load[0] += kwh
                load[1] += dt
            last = now


def cut(devs: list[Dev]) -> tuple[float, float, float]:
    """Cuts for an hour, an hour after the flicker. Returns the kW promised in all, and the kWh that these devices gave and are credited with."""
    start = START + 130 * 60
    c.until(start - 600)
    promised = c.call(start, 60, 3)["admitted_kw"]
    c.until(start + 90 * 60)
    homes = {d.home for d in devs}
    return promised, f.cut_kw(start, start + 3600, devs), sum(r["reduction_kwh"] for r in c.ok("GET", "/v1/events/1/settlement") if r["home"] in homes)


c = Cluster(servers=1, speed=90)
f = Street(c, feeders=1, per_feeder=6, seed=option("--seed", 1))
promised, gave, credit = cut(f.devs)
verdict(credit > 1.25 * gave or gave < 0.85 * promised, f"{promised:.0f} kW were promised, {gave:.0f} given and {credit:.0f} paid")
