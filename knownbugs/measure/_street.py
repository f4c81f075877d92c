"""The rig's 80 heat pumps on four transformers and one real server, with reports every 20 s. Each house has a twin that gets no plan."""

import collections, math
from rig import *

CONTROL = "--control" in sys.argv


def option(name, default):
    return type(default)(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else default


def verdict(faulty, text):
    say(("FAULT: " if faulty else "ok: ") + text)
    sys.exit(1 if faulty else 0)


def number(d):
    return int(d.id[1:].split("-")[0])


def doubts(c):
    return dict(collections.Counter(s["reason"] for s in c.ok("GET", "/v1/quality?limit=500")["sources"] or []))


def street(speed=60, edit=lambda what, tables: None, prepare=lambda f: None, mangle=lambda f, d, report: None, **more):
    """edit may change the files that are imported, prepare the homes before they first report, and mangle each report."""
    c = Cluster(servers=1, speed=speed)
    upload, go = c.upload, c.go

    def edited(what, **tables):
        edit(what, tables)
        c.imported = upload(what, **tables)
        return c.imported

    c.upload, c.go = edited, lambda: None
    f = Fleet(c, **{"feeders": 1, "per_feeder": 4, "seed": option("--seed", 1), **more})
    c.upload, c.go = upload, go

    def each(d, report):
        d.reported -= 1.15 * speed - 19
        mangle(f, d, report)

    for d in f.devs:
        d.mangle = each
    prepare(f)
    c.go()
    return c, f


def pair_up(tables, seconds):
    """Puts each of these heat pumps in the home of the one before it."""
    for n in seconds:
        tables["devices"] = tables["devices"].replace(f"h{n}-heat,h{n},", f"h{n}-heat,h{n - 1},")
        tables["homes"] = tables["homes"].replace(f"\nh{n},t{n // 20},no", "")


def delay(d, report, minutes, *keys):
    """Gives these figures of a report the values that they had some minutes ago."""
    past = d.__dict__.setdefault("past", collections.deque())
    past.append(dict(report))
    while len(past) > 1 and past[1]["at"] <= report["at"] - 60000 * minutes:
        past.popleft()
    report.update({k: past[0][k] for k in keys})


def cut(c, after, minutes, **more):
    """Asks for all that can be had, at ten minutes' notice. Returns the cut's start and end."""
    a = START + 60 * after
    c.until(a - 600)
    event = c.call(a, minutes, 3, **more)
    say(f"{event['decision']}, {event['admitted_kw']:.1f} kW")
    if event["decision"] == "refused":
        verdict(True, f"the call was refused, though most homes are sound: {event.get('reason')}")
    return a, a + 60 * minutes


def paid(c, f, devs, a, b):
    """The kWh that these devices' homes are credited with, and those that they truly gave."""
    homes = {d.home for d in devs}
    return sum(row["reduction_kwh"] for row in c.ok("GET", "/v1/events/1/settlement") if row["home"] in homes), f.cut_kw(a, b, devs) * (b - a) / 3600


def worst_quarter(f, t, a, b):
    """A transformer's highest mean kW over 15 minutes, and the same with no event."""
    real = lambda m: f.kw(t, m) or 0
    twin = lambda m: real(m) + sum(d.twin_by_min.get(m, 0) - d.by_min.get(m, 0) for d in f.by_t[t]) / 1000 / f.load[t][m][1] if m in f.load[t] else 0
    return [max(sum(kw(m + i) for i in range(15)) / 15 for m in range(a // 60, b // 60 - 15)) for kw in (real, twin)]
