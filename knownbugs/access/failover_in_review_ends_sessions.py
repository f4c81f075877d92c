#!/usr/bin/env python3
"""Five operators are signed in at a provider that rotates refresh tokens and answers in a second. The leader is killed while it asks about them.
Expected (access.md): a session works on every server, and has an hour left "once a lost answer has spent its refresh token".
With --control the leader is killed five seconds later. HOW=STOP pauses it instead."""

from typing import Any

from _access import *

c = Cluster(servers=3, shards=1, speed=1)
c.go()
p = Provider(c)
grants: dict[str, dict] = {}
asked = threading.Event()


def token(r: Any) -> None:
    form = dict(urllib.parse.parse_qsl(r.rfile.read(int(r.headers["Content-Length"])).decode()))
    claims = p.codes.pop(form.get("code"), None) or grants.pop(form.get("refresh_token"), None)
    if not claims:
        return r.send(400, dict(error="invalid_grant"))
    grants[refresh := rid()] = claims
    if "refresh_token" in form:
        asked.set()
        time.sleep(1)
    r.send(200, dict(access_token="a", token_type="Bearer", refresh_token=refresh, id_token=p.sign(claims)))


next(k for k in http.server.BaseHTTPRequestHandler.__subclasses__() if hasattr(k, "send")).do_POST = token
p.install()
tokens = [p.sign_in(sub=str(i), email=f"op{i}@example.com", email_verified=True, groups=["room"])[1]["token"] for i in range(5)]
time.sleep(10)
asked.clear()
assert asked.wait(130), "a review"
leader = c.layout()[0]
time.sleep(5 if CONTROL else 0.2)
c.procs[leader].send_signal(signal.Signals["SIG" + os.environ.get("HOW", "KILL")])
time.sleep(15)
c.procs[leader].send_signal(signal.SIGCONT)
time.sleep(65)
other = next(n for n in c.names if n != leader)
codes = [c.api("GET", "/v1/events", token=t, on=other)[0] for t in tokens]
why = [x for x in c.ok("GET", "/v1/record", on=other) if "signed out" in str(x)][:1]
verdict(401 in codes, f"their requests get {codes}; the record says {why}")
