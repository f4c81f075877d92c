"""Adds to _ops.py: nights that pass, upgrades one node at a time, and rotations."""

import ctypes, os, sys
from _ops import *

NEW, libc = os.path.abspath(sys.argv[1]), ctypes.CDLL(None, use_errno=True)


def release(name="982751f3"):
    return os.path.join(os.environ["REBOUND_TEST_RELEASES"], name)


def verdict(faulty, figure):
    say(("FAULT: " if faulty else "ok: ") + figure)
    sys.exit(1 if faulty else 0)


def need(condition, why):
    if not condition:
        raise RuntimeError("the run did not reach the state that it tests: " + why)


def get(c, path, on=None, limit=20):
    end = time.time() + limit
    while (a := c.api("GET", path, on=on))[0] != 200:
        need(time.time() < end, f"{path} gave {a}")
        time.sleep(0.25)
    return a[1]


def skip(c, to, f=None, program=None):
    """All servers are down until `to`, on the simulation's clock. Each heater's total goes on by what its house needs meanwhile."""
    kill_all(c)
    gap = int(to - c.now())
    was = c.now
    for d in f.devs if f else []:
        if d.kind == "heat":
            warmed = d.twin - d.temp
            d.temp = d.twin
            d.wh += 1000 * (0.1 * (21 - f.outdoor) * gap / 3600 + 5 * warmed) / 2.4
    c.now = lambda: was() + gap
    for n in c.names:
        path = f"{c.dir}/{n}/config.json"
        config = json.load(open(path))
        config["cluster"]["clock"]["start"] += gap * 1000
        json.dump(config, open(path, "w"))
    c.bin = program or c.bin
    start_all(c)


def roll(c, n, program):
    """Restarts one server on a program, as docs/operations.md says."""
    need(len(c.names) == 1 or eventually(lambda: c.cli("cluster", "safe-to-stop", n)[0] == 0, 60), f"{n} is safe to stop")
    c.procs[n].terminate()
    c.procs[n].wait(60)
    usual, c.bin = c.bin, program
    c.start(n)
    c.bin = usual
    c.ready([n])


def finish_upgrade(c):
    c.bin = NEW
    need(eventually(lambda: c.cli("cluster", "finish-upgrade", "--yes")[0] == 0, 40), "the upgrade is finished")


def programme(c, **limits):
    c.ok("PUT", "/v1/programmes/winter", {"from": "2027-01-01T00:00:00Z", "until": "2027-04-01T00:00:00Z", "currency": "USD", "rate_per_kwh": "1", **limits})


def rotate(c, key, step, *more):
    """Takes a step as soon as the cluster allows it, and has the rig trust what the profile then does."""
    said = []

    def take():
        said.append(c.cli("cluster", "rotate", key, step, "--yes", *more))
        return said[-1][0] == 0

    need(eventually(take, 40, 1), f"{key} {step}: {said[-1][1]}")
    c.profile()


def followed(c, limit=30):
    return eventually(lambda: (a := c.api("GET", "/v1/cluster/keys"))[0] == 200 and not a[1].get("nodes_behind"), limit)


def own_mounts():
    """Gives this script and its servers mounts of their own. Call it first. Needs root."""
    need(libc.unshare(0x20000) == 0 and libc.mount(b"none", b"/", None, 0x4000 | 1 << 18, None) == 0, f"a mount namespace: error {ctypes.get_errno()}")


def hang(path):
    """Mounts on a directory a file system that never answers, like a network share whose server has gone. Needs /dev/fuse."""
    fd = os.open("/dev/fuse", os.O_RDWR)
    atexit.register(libc.umount2, path.encode(), 2)
    atexit.register(os.close, fd)
    need(libc.mount(b"hung", path.encode(), b"fuse", 0, f"fd={fd},rootmode=40000,user_id=0,group_id=0".encode()) == 0, f"a mount: error {ctypes.get_errno()}")


def schedule(c, hours=1, keep=5):
    """Schedules encrypted backups, and waits for the first. Returns the file of the key."""
    must(c.cli("backup", "policy", "--recipient", must(tool(c, "backup", "keygen", c.tmp + "/key")), "--every-hours", str(hours), "--keep", str(keep)))
    need(eventually(lambda: last_backup(c), 40), "a first backup is taken")
    return c.tmp + "/key"


def last_backup(c, on=None):
    return get(c, "/v1/settings/backups", on=on).get("last")


def held_ahead(c, d):
    return sum(d.cap(int(c.now() // 60) + m) == 0 for m in range(1440))


def paid(c, f, start, end, event=1):
    """Lets a day pass. Returns what the event's final rows say was drawn in the cut, what the heaters did draw, and the kWh that the programme pays for."""
    skip(c, end + 26 * 3600, f)
    entry = lambda: next(e for e in get(c, "/v1/programmes/winter/report")["events"] if e["event"] == event)
    need(eventually(lambda: entry()["final"], 60, 1), "the event is final")
    rows = get(c, f"/v1/events/{event}/settlement") or []
    return sum(r["actual_kwh"] for r in rows), sum(d.by_min.get(m, 0) for d in f.devs for m in range(start // 60, end // 60)) / 1000, entry()["paid_kwh"]


class Devices(Returning):
    """As in package device, a plan that has ended and has no pickup is sent back as just its version. It returns once the owner knows how often the devices report."""

    def __init__(f, c, abilities=0, **k):
        plain, declared = pkt, b"\x98\x01" + vi(abilities)
        if abilities:
            sys.modules["common"].pkt = sys.modules["_ops"].pkt = lambda h, body: plain(h, body + declared if h == 0x30 else body)
        Returning.__init__(f, c, **k)
        time.sleep(6)

    def read(f, d):
        class Kept(dict):
            def __getitem__(kept, version):
                raw = dict.__getitem__(kept, version)
                return raw if end_of(d.plan) > f.c.now() // 60 or 17 in fields(raw) else b"\x08" + vi(version) + b"\x18\x01"

        if not hasattr(d, "raw"):
            d.raw = Kept()
        Returning.read(f, d)

    def pickup(f, d):
        """For how many more minutes the device would follow a pickup schedule after a power cut."""
        given = d.held and fields(d.raw[d.held]).get(17)
        return max(0, fields(given).get(5, 0) - int(f.c.now() // 60)) if given else 0


def admitted(c, start, minutes, kw):
    """Calls an event once a preview shows that the devices are heard, and returns its kW."""
    offer = lambda: c.ok("POST", "/v1/previews", dict(start=iso(start), durations_min=[minutes], ask_kw_per_home=kw))["offers"][0]["firm_kw"]
    eventually(lambda: offer() > 5, 5)
    e = c.call(start, minutes, kw)
    need(e["admitted_kw"] > 5, f"the call is admitted: {e.get('reason')}")
    return e["admitted_kw"]
