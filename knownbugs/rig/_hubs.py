"""Adds to the home and the devices of _public.py."""

import os, sys
import http.server, re
from _public import *
from _charger import Charger, KEY

NORMAL, PLAN, FLOOR, OVERRIDE, FALLBACK = range(5)


def uint(n, v):
    return vi(n << 3) + vi(v) if v else b""


def nested(n, body):
    return vi(n << 3 | 2) + vi(len(body)) + body


def uints(*values):
    return b"".join(uint(i + 1, v) for i, v in enumerate(values))


class House(Home):
    """A home whose internet can fail, and whose computer can reboot. For a reboot, the hub alone is shown another boot id and uptime, in a mount namespace of its own."""

    online, skipped, slow, lag, boot, booted = True, 0, 0, 0, None, 0

    def now(h):
        return time.time() + h.skipped

    def minute(h):
        return int(h.now() // 60)

    def serve(h, tls, plain):
        time.sleep(h.lag)
        super().serve(tls, plain) if h.online else plain.close()

    def take(h, s, got):
        if not h.online:
            raise OSError("the internet is down")
        if 14 in got:
            answer = b"\x10" + vi(int(h.now() * 1000)) + b"\x18" + vi(got.pop(14))
            time.sleep(h.slow)
            h.down(s, answer)
        super().take(s, got)

    def next_report(h):
        since = h.now() * 1000
        need(60, lambda: h.report["at"] > since, "the hub reports again")
        return h.report

    def offer(h, caps=(), cut_end=0, earlier=(), fallback=(), pickup=()):
        """Caps list (minutes from now, watts), and earlier lists (cut's end, episode's end). Fallback and pickup are (wait, on, period, until)."""
        now = h.minute()
        plan = uint(1, h.version + 1) + uint(3, now + 5) + uint(10, 250)
        if caps:
            steps = b"".join(vi(m - before) + vi(w + 1) for (m, w), before in zip(caps, [-now, *(m for m, _ in caps)]))
            plan += nested(2, b"\1") + uint(4, now + cut_end) + uint(5, now + cut_end) + nested(6, steps)
        plan += b"".join(uint(12 + i, v) for i, v in enumerate(fallback))
        for cut, end in earlier:
            plan += nested(16, uints(now + cut, now + cut, now + end))
        if pickup:
            plan += nested(17, uints(*pickup, now + 36 * 60))
        h.plan = nested(1, plan)
        h.version += 1
        h.adopted()

    def run(h, mounts=""):
        if h.boot:
            mounts += f"mount --bind {h.file('boot', h.boot)} /proc/sys/kernel/random/boot_id && mount --bind {h.file('uptime', f'{h.now() - h.booted:.2f} 0')} /proc/uptime && "
        command = h.command("run")
        if mounts:
            wrap = ["unshare", "-m" if os.geteuid() == 0 else "-rm", "sh", "-c", mounts + 'exec "$@"', "sh"]
            subprocess.run([*wrap, "true"], check=True)
            command["args"] = wrap + command["args"]
        h.process = subprocess.Popen(**command, stderr=open(h.tmp + "/hub.log", "a"))
        h.children.append(h.process)

    def power_on(h):
        h.boot, h.booted = rid(), h.now() - 20
        h.run()

    def power_cut(h):
        h.crash()
        h.power_on()

    def stop(h):
        h.process.terminate()
        return h.process.wait(120)

    def log(h):
        return open(h.tmp + "/hub.log").read()


class Assistant:
    """Home Assistant's REST API, with any number of entities."""

    unit = "°C"

    def __init__(a, h):
        a.entities, a.orders = {}, []

        class Handler(http.server.BaseHTTPRequestHandler):
            def log_message(*_):
                pass

            def send(r, code, body):
                data = json.dumps(body).encode()
                try:
                    r.send_response(code)
                    r.send_header("Content-Length", str(len(data)))
                    r.end_headers()
                    r.wfile.write(data)
                except OSError:
                    pass

            def do_GET(r):
                body = a.get(r.path)
                r.send(404 if body is None else 200, body)

            def do_POST(r):
                data = json.loads(r.rfile.read(int(r.headers["Content-Length"])))
                id = data.pop("entity_id")
                a.orders.append(data)
                r.send(a.service(id, r.path.split("/")[-1], data) or 200, [])

        a.server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        spawn(a.server.serve_forever)
        h.init("--home-assistant", f"http://127.0.0.1:{a.server.server_port}", "--home-assistant-token-file", h.file("token", "token"))

    def get(a, path):
        return {"/api/config": {"unit_system": {"temperature": a.unit}}, "/api/states": list(a.entities.values())}.get(
            path, a.entities.get(path.split("/")[-1])
        )

    def set(a, id, state=None, **attributes):
        old = a.entities.get(id, dict(attributes={}))
        a.entities[id] = dict(entity_id=id, state=state or old["state"], attributes={**old["attributes"], **attributes})

    def service(a, id, name, data):
        a.set(id, dict(turn_on="on", turn_off="off").get(name), **data)

    def thermostat(a, id="climate.room", setpoint=21, room=20.8):
        a.set(id, "heat", temperature=setpoint, current_temperature=room, hvac_modes=["off", "heat"], supported_features=1, min_temp=7, max_temp=95)
        return id

    def setpoint(a, id="climate.room"):
        return a.entities[id]["attributes"]["temperature"]

    def tank(a, water=57):
        a.set("switch.tank", "on")
        a.set("sensor.water", str(water), unit_of_measurement="°C")
        return "switch.tank", "--temperature-sensor", "sensor.water", "--restarts-at-c", 40

    def on(a):
        return a.entities["switch.tank"]["state"] == "on"


def living_room(model=Assistant, kw=10, **more):
    """Returns a home, with its hub yet to be run, and a thermostat that its resident keeps at 21 °C. Plans put its floor at 18.5."""
    h = House(kw)
    a = model(h)
    h.pair(a.thermostat(**more), "--kind", "resistance")
    return h, a


def cellar(model=Assistant, **more):
    """The same, with a switch on a water heater."""
    h = House(4.5, 13)
    a = model(h)
    h.pair(*a.tank(**more))
    return h, a


def garage(model=Charger, due_in_hours=None):
    """The same, with a 7.2 kW charger."""
    h = House(7.2)
    port = spare_port()
    h.init("--ocpp", f"127.0.0.1:{port}")
    h.pair("BOX", "--charger", "--charger-password-file", h.file("key", KEY))
    if due_in_hours:
        h.must("ready-by", "d0", hm(time.time() + due_in_hours * 3600))
    return h, model(port)


class Clocked(Charger):
    """A charger that follows its profiles on a clock of its own, which it sets from its central system's answers."""

    ahead = 0

    def offered(c):
        for p in c.profiles.values():
            s = p["chargingSchedule"]
            age = time.time() + c.ahead - uniso(s["startSchedule"]) if "startSchedule" in s else time.time() - p["came"]
            limits = [x["limit"] for x in s["chargingSchedulePeriod"] if x["startPeriod"] <= age < s.get("duration", 1e9)]
            if limits:
                return min(limits[-1], c.amps) * c.volts * (limits[-1] >= 6)
        return c.amps * c.volts

    def hear(c, s):
        class Tap:
            data = b""

            def recv(t, n):
                got = s.recv(n)
                t.data += got
                return got

        tap = Tap()
        super().hear(tap)
        told = re.search(rb'"currentTime":\s*"([^"]+)"', tap.data)
        if told:
            c.ahead = uniso(told[1].decode()) - time.time()


def offered_kwh(c, start, end):
    """What a charger's stored profile offers between two times."""

    def watts(t):
        for p in c.profiles.values():
            s = p["chargingSchedule"]
            age = t - (uniso(s["startSchedule"]) if "startSchedule" in s else start)
            limits = [x["limit"] for x in s["chargingSchedulePeriod"] if x["startPeriod"] <= age < s.get("duration", 1e9)]
            if limits and t < uniso(p.get("validTo", iso(t + 1))):
                return limits[-1] * c.volts
        return c.amps * c.volts

    return sum(map(watts, range(int(start) + 1, int(end), 60))) / 60000


class Prompt(Charger):
    """It tells its status and its meter before the hub has finished asking."""

    def answer(c, action, p):
        if p.get("requestedMessage") == "MeterValues":
            time.sleep(0.3)
        if action == "GetConfiguration":
            c.tell_status()
            c.tell_meter("Trigger")
            time.sleep(0.1)
        return super().answer(action, p)
