"""Shared by several scripts."""

from rig import *

CONTROL = "--control" in sys.argv


def verdict(faulty, text):
    say(("FAULT: " if faulty else "ok: ") + text)
    sys.exit(1 if faulty else 0)


def spawn(job, *a):
    threading.Thread(target=job, args=a, daemon=True).start()


def table(header, rows):
    return header + "\n" + "".join(",".join(map(str, row)) + "\n" for row in rows)


def spare_port():
    with socket.create_server(("127.0.0.1", 0)) as s:
        return s.getsockname()[1]


def within(seconds, true):
    end = time.time() + seconds
    while not true():
        if time.time() > end:
            return False
        time.sleep(0.5)
    return True


def need(seconds, true, what):
    if not within(seconds, true):
        raise RuntimeError(f"after {seconds} s, still not so: {what}")


def exactly(sock, n):
    data = b""
    while len(data) < n:
        got = sock.recv(n - len(data))
        if not got:
            raise OSError("closed")
        data += got
    return data


class Home:
    """A real hub with one device, d0, on the real clock. Its dispatcher is a stand-in that speaks the device protocol, so that a plan can begin and end at once."""

    FIELDS = dict(at=2, held=3, mode=5, power=6, drawn=7, indoor=9, setpoint=10, stored=11, reserve=12, fault=17, car=20, needs=21, due=22, most=24, since=40)

    def __init__(h, kw, kwh=None):
        h.bin, h.tmp, h.kw, h.kwh = os.path.abspath(sys.argv[1]), tempfile.mkdtemp(prefix="run-"), kw, kwh
        h.children, h.link, h.plan, h.version, h.report = [], None, b"", 0, dict.fromkeys(h.FIELDS, 0)
        atexit.register(h.close)
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        subprocess.run(
            [h.bin, "init", "--dir", h.tmp + "/c", "--server", "a=127.0.0.1:7400"], check=True, stdout=subprocess.DEVNULL
        )  # only for its certificates
        h.listener, h.password = socket.create_server(("127.0.0.1", 0)), h.file("password", "password")
        spawn(h.listen)

    def close(h):
        for p in h.children:
            p.kill()
            p.wait()
        if not os.environ.get("RIG_KEEP"):
            shutil.rmtree(h.tmp, ignore_errors=True)

    def file(h, name, text):
        with open(f"{h.tmp}/{name}", "w") as f:
            f.write(text)
        return f.name

    def listen(h):
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(h.tmp + "/c/a/node.pem")
        while True:
            spawn(h.serve, tls, h.listener.accept()[0])

    def serve(h, tls, plain):
        try:
            with tls.wrap_socket(plain, server_side=True) as s:
                sent = 0
                while True:
                    if sent < h.version and h.link is s:
                        sent = h.version
                        h.down(s, h.plan)
                    try:
                        s.settimeout(0.2)
                        kind = exactly(s, 1)[0] >> 4
                    except TimeoutError:
                        continue
                    s.settimeout(10)
                    size = exactly(s, 1)
                    while size[-1] > 127:
                        size += exactly(s, 1)
                    body = exactly(s, rv(size, 0)[0])
                    if kind == 1:
                        s.sendall(pkt(0x20, bytes(3)))
                    if kind == 8:
                        s.sendall(pkt(0x90, body[:2] + bytes(2)))
                    if kind == 12:
                        s.sendall(pkt(0xD0, b""))
                    if kind == 3:
                        n, i = rv(body, 2 + struct.unpack(">H", body[:2])[0])
                        h.link = s
                        h.take(s, fields(body[i + n :]))
        except OSError:
            pass

    def down(h, s, body):
        s.sendall(pkt(0x30, ms("v1/d0/down") + b"\0" + body))

    def take(h, s, got):
        r = {name: got.get(n, 0) for name, n in h.FIELDS.items()}
        for name in "power", "indoor", "setpoint":
            r[name] = r[name] >> 1 ^ -(r[name] & 1)
        if 14 in got:
            h.down(s, b"\x10" + vi(int(time.time() * 1000)) + b"\x18" + vi(got[14]))
        if r["held"] < h.version:
            h.down(s, h.plan)
        h.report = r

    def send_plan(h, caps, discharge=()):
        """Each schedule lists (minutes from now, watts)."""
        now = int(time.time() // 60)

        def packed(tag, steps):
            body = b"".join(vi(m - before) + vi(w + 1) for (m, w), before in zip(steps, [-now, *(m for m, _ in steps)]))
            return tag + vi(len(body)) + body if steps else b""

        plan = b"\x08" + vi(h.version + 1) + b"\x12\x01\x01\x18" + vi(now + 5) + packed(b"\x32", caps) + packed(b"\x3a", discharge) + b"\x50" + vi(250)
        if caps:
            plan += b"\x20" + vi(now + caps[1][0]) + b"\x28" + vi(now + caps[1][0])
        h.plan = b"\x0a" + vi(len(plan)) + plan
        h.version += 1

    def cut(h, minutes=60, **more):
        h.send_plan([(0, 0), (minutes, FREE)], **more)

    def release(h):
        h.send_plan([])
        h.adopted()

    def adopted(h):
        need(30, lambda: h.report["held"] == h.version, "the hub has taken the plan")

    def reporting(h):
        need(45, lambda: h.report["at"], "the hub reports for its device, with the time")

    def next_report(h):
        since = time.time() * 1000
        need(45, lambda: h.report["at"] > since, "the hub reports again")
        return h.report

    def command(h, *a):
        return dict(args=[h.bin, "hub", *map(str, a), "--dir", h.tmp + "/hub"], env={**os.environ, "TZ": "UTC"}, stdin=subprocess.DEVNULL)

    def hub(h, *a):
        r = subprocess.run(**h.command(*a), capture_output=True, text=True, timeout=60)
        return r.returncode, (r.stdout + r.stderr).strip()

    def must(h, *a):
        code, text = h.hub(*a)
        assert code == 0, (a, text)
        return text

    def init(h, *a):
        return h.must("init", "--gateways", f"127.0.0.1:{h.listener.getsockname()[1]}", "--ca", h.tmp + "/c/ca.pem", *a)

    def pairing(h, name, *a):
        return ("pair", name, "--id", "d0", "--kw", h.kw, "--password-file", h.password, *(["--capacity-kwh", h.kwh] if h.kwh else []), *a)

    def pair(h, name, *a):
        return h.must(*h.pairing(name, *a))

    def run(h):
        h.process = subprocess.Popen(**h.command("run"), stderr=open(h.tmp + "/hub.log", "a"))
        h.children.append(h.process)

    def crash(h):
        h.process.kill()
        h.process.wait()

    def status(h):
        code, text = h.hub("status")
        return f"status exits with {code}: {' '.join(' '.join(text.splitlines()[1:]).split())}"
