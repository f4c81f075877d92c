"""A real server with a street of twenty homes, of which h0 has its 3 kW heat pump behind a real hub.
The cluster's clock runs fast and the hub's does not, so the hub runs only for seconds at a time. Its computer's uptime keeps up with the cluster."""

from _books import Servers, Town, show
from _hubs import *


class Town(Town):
    """Its devices tell their uptime, as those of package device do."""

    def report(f, d, now):
        d.seq += 1
        d.reported = now
        body = uints(d.seq, int(now * 1000) - 200, d.held, d.declined, d.mode, zz(d.w), int(d.wh), 0, zz(int(d.temp * 100)), zz(2100)) + uint(
            18, int(now - START + 86400) * 1000
        )
        try:
            d.sock.send(pkt(0x30, ms(f"v1/{d.id}/up") + b"\0" + body))
        except (OSError, AttributeError):
            f.drop(d)


class Hubbed(House):
    def __init__(h, c, f):
        super().__init__(3)
        h.c, h.password = c, h.file("password", f.pw["h0-heat"])
        f.home["h0"].offline = True

    def now(h):
        return h.c.now()

    def init(h, *a):
        return h.must("init", "--gateways", ",".join(f"127.0.0.1:{p + 3}" for p in h.c.port.values()), "--ca", h.c.dir + "/ca.pem", *a)

    def pairing(h, name, *a):
        return "pair", name, "--id", "h0-heat", "--kw", 3, "--password-file", h.password, *a

    def state(h):
        text = h.hub("status", "--json")[1]
        return json.loads(text.splitlines()[0])[0] if text.startswith("[{") else {}

    def in_touch(h):
        need(30, lambda: (s := h.state()).get("report") and not s.get("offline"), "the hub reports")
        time.sleep(0.3)


def call(c, h, minutes, notice):
    """Starts the hub and calls a cut. Returns the cut's start, once the hub has its plan."""
    c.until(START + 180)
    h.power_on()
    h.in_touch()
    for _ in range(5):
        start = c.soon(notice)
        event = c.call(start, minutes, 3)
        if event["decision"] != "refused":
            break
        c.wait(1)
    else:
        raise RuntimeError(f"the call was refused: {event}")
    need(40, lambda: h.state().get("plan_end"), "the hub has a plan")
    return start


def street(speed=30, minutes=60, notice=4):
    c = Servers(speed=speed)
    f = Town(c, per_feeder=1, kva=100)
    h = Hubbed(c, f)
    a = Assistant(h)
    h.pair(a.thermostat(room=21.2), "--kind", "heat_pump")
    return c, f, h, a, call(c, h, minutes, notice)


def pace(c, speed):
    """Restarts the servers with the simulation's clock at another speed."""
    for n in c.names:
        c.kill(n)
    c.zero, c.speed = int(c.now() - (time.time() - c.origin) * speed), speed
    for n in c.names:
        path = f"{c.dir}/{n}/config.json"
        config = json.load(open(path))
        config["cluster"]["clock"].update(start=c.zero * 1000, speed=speed)
        json.dump(config, open(path, "w"))
        c.start(n)
    c.ready()


def named(c):
    return [a["code"] for a in c.get("/v1/alarms") or [] if re.search(r"\bh0\b", json.dumps(a))]
