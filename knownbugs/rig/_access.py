"""Shared by several scripts: a prompt, a proxy, OpenADR bodies, a receiver of residents' notices and a provider of single sign-on."""

import base64, hashlib, http.server, re, shlex, urllib.parse
from common import *

CONTROL = "--control" in sys.argv
ADR = "/openadr3/3.1.0"
NOW = "0001-01-01T00:00:00Z"


def verdict(bad, figures):
    say(("FAULT: " if bad else "ok: ") + str(figures))
    sys.exit(1 if bad else 0)


def spawn(job):
    threading.Thread(target=job, daemon=True).start()


def eventually(test, seconds, step=0.2):
    end = time.time() + seconds
    while not (got := test()) and time.time() < end:
        time.sleep(step)
    return got


def url(c, n):
    return f"https://127.0.0.1:{c.port[n] + 2}"


def add(c, name, role):
    return c.ok("POST", "/v1/operators", dict(name=name, role=role))["token"]


def enrol(c, transformers=2, homes=2, feeders=2):
    """A fleet with no devices connected, for scripts that need only its rows."""
    T = ["transformer_id,feeder,kva"] + [f"t{i},f{i % feeders},60" for i in range(transformers)]
    H = ["home_id,transformer_id,medical,account_number"] + [f"h{i},t{i // homes},no,A{1000 + i}" for i in range(transformers * homes)]
    D = ["device_id,home_id,kind,rated_kw"] + [f"h{i}-heat,h{i},heat_pump,3" for i in range(transformers * homes)]
    a = c.upload("fleet", transformers="\n".join(T), homes="\n".join(H), devices="\n".join(D))
    assert a[0] == 200, a


def heard(c, f):
    assert eventually(lambda: c.ok("GET", "/v1/status")["reporting"] >= len(f.devs), 60), "the devices were not heard"


def call(c, start, minutes, kw, **more):
    for _ in range(10):
        e = c.call(start, minutes, kw, **more)
        if e["decision"] != "refused":
            return e
        time.sleep(1)
    raise RuntimeError(e["reason"])


def prompted(c, args, meanwhile=lambda: None, answer="y"):
    """Runs a command, calls meanwhile() if it asks, and answers. Returns its status, the question (None if it asked none) and the rest."""
    p = subprocess.Popen([c.bin, *args, "--profile", c.dir + "/admin.json"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    c.children.append(p)
    shown = b""
    while b"[y/N]" not in shown:
        more = os.read(p.stdout.fileno(), 4096)
        if not more:
            return p.wait(), None, shown.decode().strip()
        shown += more
    meanwhile()
    rest = p.communicate(answer.encode() + b"\n", timeout=150)[0]
    return p.returncode, shown.decode().strip(), rest.decode().strip()


def printed_flags(text):
    found = re.search(r"Repeat it with (.*)", text)
    assert found, text
    return shlex.split(found[1])


class Proxy:
    """An HTTPS proxy in front of one server. rule(method, path, body) is 'pass', 'lose' (pass it on and lose the answer) or 'drop' (lose the request)."""

    def __init__(p, c, on="a", rule=lambda method, path, body: "pass"):
        p.rule = rule

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def log_message(h, *a):
                pass

            def go(h):
                body = h.rfile.read(int(h.headers.get("Content-Length") or 0))
                what = p.rule(h.command, h.path, body)
                if what == "drop":
                    h.close_connection = True
                    return
                up = http.client.HTTPSConnection("127.0.0.1", c.port[on] + 2, context=c.tls, timeout=70)
                up.request(h.command, h.path, body or None, {k: v for k, v in h.headers.items() if k.lower() != "accept-encoding"})
                r = up.getresponse()
                data = r.read()
                up.close()
                if what == "lose":
                    h.close_connection = True
                    return
                h.send_response(r.status)
                h.send_header("Content-Type", r.getheader("Content-Type") or "text/plain")
                h.send_header("Content-Length", len(data))
                h.end_headers()
                h.wfile.write(data)

            do_GET = do_POST = do_PUT = do_DELETE = go

        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(f"{c.dir}/{on}/node.pem")
        s = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        s.socket = tls.wrap_socket(s.socket, server_side=True)
        s.handle_error = lambda *a: None
        p.url = f"https://127.0.0.1:{s.server_port}"
        spawn(s.serve_forever)


def program(c, name="cold snap", **more):
    code, p = c.api("POST", ADR + "/programs", dict(programName=name, **more))
    assert code == 201, p
    return p["id"]


def limit_intervals(*kws):
    return [dict(id=i, payloads=[dict(type="IMPORT_CAPACITY_LIMIT", values=[kw])]) for i, kw in enumerate(kws)]


def limit_event(pid, start, minutes, *kws, **more):
    """An OpenADR capacity limit with some values in turn, each for so many minutes."""
    return dict(
        programID=pid,
        payloadDescriptors=[dict(objectType="EVENT_PAYLOAD_DESCRIPTOR", payloadType="IMPORT_CAPACITY_LIMIT", units="KW")],
        intervalPeriod=dict(start=start if isinstance(start, str) else iso(start), duration=f"PT{minutes}M"),
        intervals=limit_intervals(*kws),
        **more,
    )


def cut_event(pid, start, minutes, level=1, **more):
    return dict(
        programID=pid,
        intervalPeriod=dict(start=iso(start), duration=f"PT{minutes}M"),
        intervals=[dict(id=0, payloads=[dict(type="SIMPLE", values=[level])])],
        **more,
    )


def cuts(c):
    """The spans of the events that stand."""
    return sorted(f"{e['call']['start'][11:16]}-{e['end'][11:16]}" for e in c.ok("GET", "/v1/events") if e["decision"] != "refused" and not e.get("cancelled"))


def retried(c, method, path, body, first_sent, on="a"):
    """Sends a request as the retry of one that was first sent at a time."""
    h = http.client.HTTPSConnection("127.0.0.1", c.port[on] + 2, context=c.tls, timeout=70)
    h.connect()
    h.request(
        method,
        path,
        body and json.dumps(body),
        {"Authorization": "Bearer " + c.token, "Content-Type": "application/json", "Request-Age-Ms": str(int(1000 * (time.time() - first_sent)))},
    )
    r = h.getresponse()
    return r.status, json.loads(r.read() or "null")


def create(c, body):
    code, e = c.api("POST", ADR + "/events", body)
    assert code == 201, (code, e)
    return e


def open_orders(c):
    return [o for o in c.ok("GET", "/v1/protections") if o["state"] != "ended"]


def limit_at(c, feeder, t):
    """The lowest limit that the open orders put on a feeder at a time, or None."""
    kws = []
    for o in open_orders(c):
        if feeder in o.get("scope", [feeder]) and uniso(o["start"]) <= t and ("end" not in o or t < uniso(o["end"])):
            kws.append(([o.get("limit_kw")] + [s.get("limit_kw") for s in o.get("steps", []) if uniso(s["from"]) <= t])[-1])
    return min(filter(None, kws), default=None)


class Messaging:
    """The utility's messaging system. answer(post) gives the status. `taken` has the posts that it answered with 2xx, and `refused` the others."""

    def __init__(m, c, answer=lambda post: 204):
        m.answer, m.taken, m.refused = answer, [], []

        class Handler(http.server.BaseHTTPRequestHandler):
            def log_message(*_):
                pass

            def do_POST(h):
                raw = h.rfile.read(int(h.headers["Content-Length"]))
                body = json.loads(raw)
                post = dict(body["data"], type=body["type"], homes={x["home"] for x in body["data"]["homes"]}, raw=raw, headers=h.headers)
                status = m.answer(post)
                (m.taken if status < 300 else m.refused).append(post)
                try:
                    h.send_response(status)
                    h.send_header("Content-Length", "0")
                    h.end_headers()
                except OSError:
                    pass

        s = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        spawn(s.serve_forever)
        m.url, m.secret = f"http://127.0.0.1:{s.server_port}/", "whsec_" + base64.b64encode(os.urandom(32)).decode()
        c.ok("PUT", "/v1/settings/notices", dict(url=m.url, secret=m.secret))

    def told(m, event, kind):
        return {h for p in m.taken[:] if p["event"] == event["id"] and p["type"] == kind for h in p["homes"]}


def b64(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


def prime():
    while True:
        n = random.getrandbits(1024) | 3 << 1022 | 1
        if n % 65537 != 1 and all(n % p for p in range(3, 2000, 2)) and all(pow(a, n - 1, n) == 1 for a in (2, 3, 5)):
            return n


class Provider:
    """An OpenID Connect provider on loopback, which borrows a server's certificate."""

    def __init__(p, c):
        a, b = prime(), prime()
        p.c, p.codes, p.n, p.d, p.delay = c, {}, a * b, pow(65537, -1, (a - 1) * (b - 1)), 0

        class Handler(http.server.BaseHTTPRequestHandler):
            def log_message(*_):
                pass

            def send(r, code, body):
                time.sleep(p.delay)
                data = json.dumps(body).encode()
                r.send_response(code)
                r.send_header("Content-Type", "application/json")
                r.send_header("Content-Length", str(len(data)))
                r.end_headers()
                r.wfile.write(data)

            def do_GET(r):
                if r.path == "/keys":
                    r.send(200, dict(keys=[dict(kty="RSA", use="sig", kid="1", e="AQAB", n=b64(p.n.to_bytes(256, "big")))]))
                else:
                    r.send(
                        200,
                        dict(
                            issuer=p.url,
                            authorization_endpoint=p.url + "/auth",
                            token_endpoint=p.url + "/token",
                            jwks_uri=p.url + "/keys",
                            id_token_signing_alg_values_supported=["RS256"],
                        ),
                    )

            def do_POST(r):
                claims = p.codes.pop(dict(urllib.parse.parse_qsl(r.rfile.read(int(r.headers["Content-Length"])).decode()))["code"], None)
                r.send(*((200, dict(access_token="a", token_type="Bearer", id_token=p.sign(claims))) if claims else (400, dict(error="invalid_grant"))))

        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(c.dir + "/a/node.pem")
        s = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        s.socket = tls.wrap_socket(s.socket, server_side=True)
        s.handle_error = lambda *a: None
        p.url = f"https://127.0.0.1:{s.server_port}"
        spawn(s.serve_forever)

    def sign(p, claims):
        text = ".".join(b64(json.dumps(part).encode()) for part in (dict(alg="RS256", kid="1"), claims))
        padded = b"\0\1" + (bytes.fromhex("003031300d060960864801650304020105000420") + hashlib.sha256(text.encode()).digest()).rjust(254, b"\xff")
        return text + "." + b64(pow(int.from_bytes(padded, "big"), p.d, p.n).to_bytes(256, "big"))

    def flags(p, secret="the-clients-secret"):
        with open(p.c.tmp + "/secret", "w") as f:
            f.write(secret)
        return [
            "sign-on",
            "--issuer",
            p.url,
            "--client-id",
            "rebound",
            "--ca-file",
            p.c.dir + "/ca.pem",
            "--client-secret-file",
            f.name,
            "--role",
            "admins=admin",
            "--role",
            "room=operator",
            "--role",
            "staff=viewer",
        ]

    def install(p, *more):
        code, text = p.c.cli(*p.flags(), *more)
        assert code == 0, text

    def sign_in(p, on=None, **claims):
        code, verifier, now = rid(), rid() + rid(), int(time.time())
        p.codes[code] = {**dict(iss=p.url, aud="rebound", sub="1", iat=now, exp=now + 300, nonce=b64(hashlib.sha256(verifier.encode()).digest())), **claims}
        return p.c.api("POST", "/sign-on", dict(code=code, verifier=verifier, redirect_uri="http://127.0.0.1:7499/"), on=on)


class Cap:
    """Stands in for a host of so many MiB: kills the server if its resident memory passes that."""

    def __init__(k, c, mib=1024):
        k.killed, k.peak = False, 0

        def watch():
            while not k.killed:
                k.peak = max(k.peak, c.mem("a", "VmRSS") or 0)
                time.sleep(0.01)
                if k.peak > mib:
                    k.killed = True
                    c.procs["a"].kill()

        spawn(watch)
