"""What several scripts share."""

import base64, http.server
from common import *

CONTROL = "--control" in sys.argv


def verdict(bad, figures):
    say(("FAULT: " if bad else "ok: ") + str(figures))
    sys.exit(1 if bad else 0)


def eventually(test, seconds):
    end = time.time() + seconds
    while not (got := test()) and time.time() < end:
        time.sleep(0.05)
    return got


def insist(c, method, path, body=None, on=None, seconds=90, **more):
    """Repeats a request after a 503 or no answer, on one server after another, as api.md says."""
    began = time.time()
    for n in itertools.cycle(on or c.names):
        code, answer = c.api(method, path, body, on=n, timeout=30, **more)
        if code not in (0, 503):
            return code, answer
        if time.time() > began + seconds:
            raise RuntimeError(f"{method} {path} gave {code} {answer}")
        time.sleep(0.05)


def sure(c, *a, **k):
    code, answer = insist(c, *a, **k)
    if code not in (200, 204):
        raise RuntimeError(f"{a[:2]} gave {code} {answer}")
    return answer


def call(c, start, minutes, kw, **more):
    """Calls an event, and expects it to be admitted once the devices have been heard."""
    for _ in range(10):
        e = sure(c, "POST", "/v1/events", dict(request_id=rid(), start=iso(start), duration_min=minutes, ask_kw_per_home=kw, **more))
        if e["decision"] != "refused":
            return e
        time.sleep(1)
    raise RuntimeError(e["reason"])


def change(c, e, on=None, **body):
    return sure(c, "POST", f"/v1/events/{e['id']}/changes", dict(body, request_id=rid()), on=on)["event"]


class Messaging:
    """The utility's messaging system. It answers every post with 204. `posts` has them all, and `news` those whose webhook-id it had not seen, as Standard Webhooks asks."""

    def __init__(m, c):
        m.posts, m.news, m.on_post = [], [], lambda post: None

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(h):
                body = json.loads(h.rfile.read(int(h.headers["Content-Length"])))
                post = dict(body["data"], type=body["type"], id=h.headers["webhook-id"], homes={x["home"] for x in body["data"]["homes"]})
                if all(p["id"] != post["id"] for p in m.posts):
                    m.news.append(post)
                m.posts.append(post)
                m.on_post(post)
                try:
                    h.send_response(204)
                    h.end_headers()
                except OSError:
                    pass

            def log_message(*_):
                pass

        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        sure(
            c,
            "PUT",
            f"/v1/settings/notices?request_id={rid()}",
            dict(url=f"http://127.0.0.1:{server.server_port}/", secret="whsec_" + base64.b64encode(os.urandom(32)).decode()),
        )

    def last(m, e, posts=None):
        """The last post about an event for each home."""
        return {h: p for p in (m.posts if posts is None else posts)[:] if p["event"] == e["id"] for h in p["homes"]}


class Episodic(Homes):
    """Devices that declare Episodes (protocol.md), and end an override with the episode that is in force 15 minutes after it."""

    def read(f, d):
        import common

        def noting(b):  # common.py keeps only the last of a repeated field
            got, i = fields(b), 0
            while isinstance(got.get(1), int) and i < len(b):
                t, i = rv(b, i)
                v, i = rv(b, i)
                if t & 7 == 2:
                    v, i = b[i : i + v], i + v
                if t >> 3 == 16:
                    vars(d).setdefault("episode_ends", {}).setdefault(got[1], set()).add(fields(v)[3])
            return got

        common.fields = noting
        Homes.read(f, d)

    def report(f, d, now):
        while f.todo:
            o = f.todo.pop()
            o.until = min([end_of(o.plan)] + [m for m in vars(o).get("episode_ends", {}).get(o.held, ()) if now // 60 + 15 < m])
            o.notes.append([len(o.notes) + 1, 1, int(now * 1000), o.held, o.until])
        d.seq += 1
        d.reported = now
        heat = d.kind == "heat"
        vals = [
            d.seq,
            int(now * 1000) - 200,
            d.held,
            d.declined,
            3 if now // 60 < d.until else d.mode,
            zz(d.w),
            int(d.wh),
            int(d.out),
            heat and zz(int(d.temp * 100)),
            heat and zz(2100),
            not heat and int(d.stored),
            not heat and 2000,
            not heat and zz(int(f.other * 1000 + d.mate.w)),
            0,
            0,
            0,
            0,
            0,
            4,
        ]
        code = lambda vs: b"".join(vi((i + 1) << 3) + vi(v) for i, v in enumerate(vs) if v)
        try:
            d.sock and d.sock.send(
                pkt(0x30, ms(f"v1/{d.id}/up") + b"\0" + code(vals) + b"".join(b"\x7a" + vi(len(n)) + n for n in map(code, d.notes[d.recorded :])))
            )
        except OSError:
            f.drop(d)
