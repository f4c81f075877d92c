"""Shared rig for the reproductions: a cluster on loopback, and simple heat pumps that speak the device protocol.
Standard library only. Everything lives in a temporary directory, and only processes started here are ended."""

import atexit, csv, datetime as dt, io, json, os, random, shutil, signal, socket, ssl, subprocess, sys, tempfile, threading, time
import urllib.error, urllib.parse, urllib.request

BIN = os.path.abspath(sys.argv[1])
signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))


def iso(t):
    return dt.datetime.fromtimestamp(t, dt.timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")


def epoch(s):
    return dt.datetime.fromisoformat(s.replace("Z", "+00:00")).timestamp()


def free_ports(n=4):
    while True:
        base, held = random.randrange(12000, 30000, 10), []
        try:
            for p in range(base, base + n):
                held.append(socket.socket())
                held[-1].bind(("127.0.0.1", p))
            return base
        except OSError:
            pass
        finally:
            for s in held:
                s.close()


class Cluster:
    def __init__(s, start=None, speed=60, zone="America/New_York", servers=1, host="127.0.0.1"):
        s.tmp, s.procs, s.speed, s.stopping = tempfile.mkdtemp(prefix="field-"), {}, speed if start else 1, False
        atexit.register(s.close)
        s.dir, s.ports = s.tmp + "/c", {n: free_ports() for n in "abc"[:servers]}
        s.port = s.ports["a"]
        args = ["init", "--dir", s.dir, "--time-zone", zone, "--shards", "2"]
        for n, p in s.ports.items():
            args += ["--server", f"{n}={host}:{p}"]
        if start:
            args += ["--simulate-from", start, "--speed", str(speed)]
        subprocess.run([BIN] + args, check=True, capture_output=True)
        s.start, s.origin, s.ca = start and epoch(start), None, s.dir + "/ca.pem"
        s.token = json.load(open(s.dir + "/admin.json"))["token"]
        s.tls = ssl.create_default_context(cafile=s.ca)
        s.web = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=s.tls))
        for n in s.ports:
            s.spawn(n, "server")
        s.ready()

    def spawn(s, name, role):
        s.procs[name] = subprocess.Popen([BIN, role, "--dir", f"{s.dir}/{name}"], stderr=open(f"{s.tmp}/{name}.log", "a"))
        return s.procs[name]

    def stop(s, name):
        s.procs[name].kill()
        s.procs.pop(name).wait()

    def ready(s):
        for _ in range(200):
            try:
                if s.http("GET", "/v1/status")[0] == 200:
                    return
            except OSError:
                pass
            time.sleep(0.15)
        sys.exit("the rig failed: the cluster did not start")

    def close(s):
        s.stopping = True
        for n in list(s.procs):
            s.stop(n)
        shutil.rmtree(s.tmp, ignore_errors=True)

    def http(s, method, path, body=None, port=None):
        r = urllib.request.Request(
            f"https://127.0.0.1:{(port or s.port) + 2}{path}",
            None if body is None else json.dumps(body).encode(),
            {"Authorization": "Bearer " + s.token, "Content-Type": "application/json"},
            method=method,
        )
        try:
            a = s.web.open(r, timeout=30)
        except urllib.error.HTTPError as e:
            a = e
        text = a.read().decode()
        try:
            return a.status, json.loads(text)
        except ValueError:
            return a.status, text

    def api(s, *a):
        status, body = s.http(*a)
        if status >= 300:
            sys.exit(f"the rig failed: {a[:2]} gave {status} {body}")
        return body

    def cli(s, *a):
        r = subprocess.run(
            [BIN, *map(str, a)],
            capture_output=True,
            text=True,
            cwd=s.tmp,
            stdin=subprocess.DEVNULL,
            env={**os.environ, "REBOUND_PROFILE": s.dir + "/admin.json"},
        )
        s.rc = r.returncode
        return (r.stdout + r.stderr).rstrip()

    def file(s, name, text):
        open(f"{s.tmp}/{name}", "w").write(text)
        return f"{s.tmp}/{name}"

    def enrol(s, transformers, homes=20, kva=50, feeder=lambda t: "oak"):
        ids = [(t, f"{t}-{i}") for t in transformers for i in range(homes)]
        load = (
            "fleet",
            "import",
            "--transformers",
            s.file("t.csv", "transformer_id,feeder,kva\n" + "".join(f"{t},{feeder(t)},{kva}\n" for t in transformers)),
            "--homes",
            s.file("h.csv", "home_id,transformer_id,medical\n" + "".join(f"h{h},{t},no\n" for t, h in ids)),
            "--devices",
            s.file("d.csv", "device_id,home_id,kind,rated_kw\n" + "".join(f"d{h},h{h},heat_pump,3\n" for t, h in ids)),
        )
        out = s.cli(*load)
        if s.rc:
            out += s.cli(*load, "--yes")
        if s.rc:
            sys.exit("the rig failed: " + out)
        s.cli("credential", "export", "--out", s.tmp + "/p.csv")
        s.passwords = {r[0]: r[1] for r in list(csv.reader(open(s.tmp + "/p.csv")))[1:]}
        return [(t, "d" + h) for t, h in ids]

    def weather(s, c, zone="default", hours=(-48, 72)):
        return s.http("POST", "/v1/feeds/weather", [{"zone": zone, "points": [{"at": iso(s.now() + h * 3600), "outdoor_c": c} for h in hours]}])

    def go(s):
        s.origin = int(time.time()) + 1
        s.api("PUT", "/v1/simulation/clock", {"origin": iso(s.origin)})

    def now(s):
        if not s.start:
            return time.time()
        return s.start + (max(0, time.time() - s.origin) * s.speed if s.origin else 0)

    def until(s, minutes):
        while s.now() < s.start + minutes * 60:
            time.sleep(0.02)

    def call(s, start_min, length, ask, **more):
        return s.api(
            "POST",
            "/v1/events",
            {"request_id": os.urandom(8).hex(), "start": iso(s.start + start_min * 60), "duration_min": length, "ask_kw_per_home": ask, **more},
        )

    def alarms(s):
        return [a["id"] for a in s.api("GET", "/v1/alarms")]


def varint(n):
    b = b""
    while n > 127:
        b += bytes([n & 127 | 128])
        n >>= 7
    return b + bytes([n])


def unvarint(b, i):
    n = shift = 0
    while True:
        n |= (b[i] & 127) << shift
        shift += 7
        i += 1
        if b[i - 1] < 128:
            return n, i


def encode(fields):
    return b"".join(varint(k << 3 | 2) + varint(len(v)) + v if isinstance(v, bytes) else varint(k << 3) + varint(int(v)) for k, v in fields if v)


def decode(b):
    out, i = {}, 0
    while i < len(b):
        k, i = unvarint(b, i)
        v, i = unvarint(b, i)
        if k & 7 == 2:
            v, i = b[i : i + v], i + v
        out[k >> 3] = v
    return out


def zig(n):
    n = round(n)
    return 2 * n if n >= 0 else -2 * n - 1


def text(t):
    return len(t.encode()).to_bytes(2, "big") + t.encode()


def packet(kind, body):
    return bytes([kind]) + varint(len(body)) + body


def steps(b):
    numbers, i, out, at = [], 0, [], 0
    while i < len(b):
        n, i = unvarint(b, i)
        numbers.append(n)
    for gap, watts in zip(numbers[::2], numbers[1::2]):
        at += gap
        out.append((at, watts - 1))
    return out


class Heater:
    """A 3 kW heat pump in a one-node house. It obeys caps and the comfort floor. `edit` may alter each report."""

    def __init__(h, c, transformer, name, rng):
        h.c, h.transformer, h.name, h.edit, h.off = c, transformer, name, None, False
        h.setpoint, h.indoor, h.on = 21, 20.5 + rng.random(), rng.random() < 0.5
        h.loss, h.capacity, h.calling, h.floor = rng.uniform(0.11, 0.14), rng.uniform(5, 8), h.on, False
        h.drawn, h.seq, h.held, h.caps, h.buf, h.mode, h.power, h.notes, h.free, h.skew = 1e6, 1 << 32, 0, [], b"", 0, 0, [], False, 0
        h.sock = c.tls.wrap_socket(socket.create_connection(("127.0.0.1", c.port + 3)), server_hostname="gateway.rebound.invalid")
        h.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        h.sock.sendall(
            packet(0x10, text("MQTT") + b"\5\xc2\1\x2c\0" + text("") + text(name) + text(c.passwords[name]))
            + packet(0x82, b"\0\1\0" + text(f"v1/{name}/down") + b"\0")
        )
        h.sock.setblocking(False)

    def read(h, now):
        try:
            while got := h.sock.recv(65536):
                h.buf += got
        except (ssl.SSLWantReadError, BlockingIOError):
            pass
        while len(h.buf) > 2:
            size, i = unvarint(h.buf, 1)
            if len(h.buf) < i + size:
                break
            kind, body, h.buf = h.buf[0] >> 4, h.buf[i : i + size], h.buf[i + size :]
            if kind == 3:
                down = decode(body[3 + int.from_bytes(body[:2], "big") :])
                h.notes = [n for n in h.notes if n[0] > down.get(4, 0)]
                if 1 in down and (plan := decode(down[1]))[1] > h.held:
                    h.held, h.caps = plan[1], steps(plan.get(6, b""))

    def step(h, now, seconds, outdoor):
        h.read(now)
        cap = ([-1] + [w for m, w in h.caps if m * 60 <= now + h.skew])[-1]
        if h.free:
            cap = -1
        if h.indoor < h.setpoint - 0.5 or 0 <= cap < 3000:
            h.calling = True
        if h.indoor > h.setpoint + 0.5:
            h.calling = False
        h.floor = cap >= 0 and h.indoor < h.setpoint - (2.2 if h.floor else 2.5)
        h.on = not h.off and (h.floor or h.calling and not 0 <= cap < 3000)
        h.power, h.mode = 3000 * h.on, 3 if h.free else 2 if h.floor else int(cap >= 0)
        h.indoor += (h.power / 1000 * 2.4 - h.loss * (h.indoor - outdoor - 3)) * seconds / 3600 / h.capacity
        h.drawn += h.power * seconds / 3600
        h.seq += 1
        r = {1: h.seq, 2: (now + h.skew) * 1000, 3: h.held, 5: h.mode, 6: zig(h.power), 7: h.drawn, 9: zig(h.indoor * 100), 10: zig(h.setpoint * 100)}
        if h.edit:
            h.edit(r)
        if r:
            h.sock.sendall(packet(0x30, text(f"v1/{h.name}/up") + b"\0" + encode(list(r.items()) + [(15, n[1]) for n in h.notes])))


class Street:
    """Runs heaters, and feeds a meter for each transformer every minute. `meter` may alter or drop each reading."""

    def __init__(f, c, ids, outdoor=-11, other_kw=20, meter=lambda r: r):
        rngs = {}
        f.c, f.outdoor, f.other, f.meter, f.loads, f.answer = c, outdoor, other_kw, meter, {}, None
        f.heaters = [Heater(c, t, d, rngs.setdefault(t, random.Random(1))) for t, d in ids]  # every transformer has the same houses

    def run(f):
        threading.Thread(target=f.loop, daemon=True).start()
        return f

    def loop(f):
        c, last, sums, rng = f.c, f.c.now(), {}, random.Random(2)
        try:
            while not c.stopping:
                now = c.now()
                if now - last < 15:
                    time.sleep(0.005)
                    continue
                for h in f.heaters:
                    h.step(now, now - last, f.outdoor)
                    s = sums.setdefault(h.transformer, [0, 0])
                    s[0] += h.power * (now - last)
                for s in sums.values():
                    s[1] += now - last
                if now // 60 != last // 60:
                    other, readings = f.other + rng.uniform(-1, 1), []
                    for t, (joules, seconds) in sums.items():
                        kw = joules / seconds / 1000 + other
                        f.loads.setdefault(t, []).append(((now - c.start) // 60, kw))
                        readings.append(f.meter({"transformer": t, "end": iso(now // 60 * 60), "interval_s": 60, "load_kw": round(kw, 2)}))
                    sums = {}
                    if readings := [r for r in readings if r]:
                        f.answer = c.http("POST", "/v1/feeds/meters", readings)
                last = now
        except OSError:
            if not c.stopping:
                raise

    def peak(f, t, after=0, window=15):
        kw = [k for m, k in f.loads[t] if m >= after]
        return max(sum(kw[i : i + window]) / window for i in range(len(kw) - window + 1))


def verdict(faulty, figure):
    print(("FAULT: " if faulty else "ok: ") + figure, flush=True)
    sys.exit(1 if faulty else 0)


def history(c, ids, other_kw, scale=lambda t: 1, days=7):
    """Imports a week of hourly history, as the meters (times `scale`) and the heaters would have given it."""
    rng, meters, devices = random.Random(3), "transformer_id,interval_end,load_kw\n", "device_id,interval_end,power_kw,indoor_c\n"
    c.weather(-11, hours=(-24 * days - 2, 72))
    for hour in range(-24 * days, 1):
        at, sums, other = iso(c.start + hour * 3600), {}, other_kw + rng.uniform(-1, 1)
        kws = [1.5 + rng.uniform(-0.3, 0.3) for _ in range(100)]
        for t, d in ids:
            kw = kws[int(d.rsplit("-", 1)[1])]
            sums[t] = sums.get(t, 0) + kw
            devices += f"{d},{at},{kw:.2f},21\n"
        for t, kw in sums.items():
            meters += f"{t},{at},{(kw + other) * scale(t):.2f}\n"
    out = c.cli("fleet", "import-history", "--meter-history", c.file("m.csv", meters), "--device-history", c.file("dh.csv", devices))
    if c.rc:
        sys.exit("the rig failed: " + out)
    return out


def age_certificate(c, name, seconds_left):
    """Stands in for two years passing: reissues this test cluster's own node certificate with an earlier end."""
    import base64

    node, authority = f"{c.dir}/{name}/node.pem", c.tmp + "/authority.pem"
    open(authority, "wb").write(base64.b64decode(json.load(open(c.dir + "/a/secrets.json"))["authority"]))
    key = open(node).read()
    key = key[key.index("-----BEGIN PRIVATE") :]
    config = c.file(
        "ca.cnf",
        f"[ca]\ndefault_ca=d\n[d]\ndatabase={c.file('index', '')}\nserial={c.file('serial', '10')}\nnew_certs_dir={c.tmp}\ndefault_md=sha256\n"
        "policy=p\ncopy_extensions=copy\npreserve=yes\n[p]\norganizationalUnitName=optional\ncommonName=optional\nserialNumber=optional\n",
    )
    at = lambda t: time.strftime("%y%m%d%H%M%SZ", time.gmtime(time.time() + t))
    run = lambda *a: subprocess.run(["openssl", *a], check=True, capture_output=True, text=True).stdout
    run("x509", "-x509toreq", "-in", node, "-signkey", node, "-copy_extensions", "copy", "-out", c.tmp + "/request")
    certificate = run(
        "ca",
        "-batch",
        "-notext",
        "-config",
        config,
        "-cert",
        authority,
        "-keyfile",
        authority,
        "-in",
        c.tmp + "/request",
        "-startdate",
        at(-730 * 86400),
        "-enddate",
        at(seconds_left),
    )
    open(node, "w").write(certificate + key)
