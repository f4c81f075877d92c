"""Shared by the scripts beside it: a small fleet, further operators, and a request whose body is slow to arrive."""

from rig import *

CONTROL = "--control" in sys.argv


def small(c, feeders=4, per_feeder=2, homes=3, kva=60):
    """Imports a fleet with no running devices, and starts the clock."""
    T, H, D = ["transformer_id,feeder,kva"], ["home_id,transformer_id,medical"], ["device_id,home_id,kind,rated_kw"]
    for i in range(feeders * per_feeder):
        T.append(f"t{i},f{i // per_feeder},{kva}")
        for j in range(i * homes, i * homes + homes):
            H.append(f"h{j},t{i},no")
            D.append(f"h{j}-heat,h{j},heat_pump,3")
    a = c.upload("fleet", transformers="\n".join(T), homes="\n".join(H), devices="\n".join(D))
    assert a[0] == 200, a
    c.go()


def operator(c, name, role="operator"):
    return c.ok("POST", "/v1/operators", dict(name=name, role=role))["token"]


def form(**tables):
    return (
        b"".join(b'--XX\r\nContent-Disposition: form-data; name="%s"; filename="f.csv"\r\n\r\n%s\r\n' % (k.encode(), v.encode()) for k, v in tables.items())
        + b"--XX--\r\n"
    )


FORM = "multipart/form-data; boundary=XX"


def day(n):
    return iso(START + int(n * 86400))


def limit(c, t, on=None):
    return c.ok("GET", f"/v1/transformers/{t}/ledger", on=on)["transformer"]["limit_kw"]


def actions(c, on=None):
    return [e["action"] for e in c.ok("GET", "/v1/record", on=on)]


def brief(a):
    return f"{a[0]} {str(a[1].get('message', a[1]) if isinstance(a[1], dict) else a[1] or '')[:170]}"


class Slow:
    """A request that the server has read but for the last byte of its body."""

    def __init__(s, c, method, path, body, on=None, token=None, ctype="application/json"):
        s.body = body if isinstance(body, bytes) else json.dumps(body).encode()
        s.h = http.client.HTTPSConnection("127.0.0.1", c.port[on or c.names[0]] + 2, context=c.tls, timeout=60)
        s.h.putrequest(method, path)
        for k, v in {"Authorization": "Bearer " + (token or c.token), "Content-Type": ctype, "Content-Length": len(s.body)}.items():
            s.h.putheader(k, v)
        s.h.endheaders(s.body[:-1])
        time.sleep(1)

    def finish(s):
        s.h.send(s.body[-1:])
        r = s.h.getresponse()
        raw = r.read()
        s.h.close()
        try:
            return r.status, json.loads(raw)
        except ValueError:
            return r.status, raw


def restore(c):
    """Loses every disk, and restores the backup in c.tmp."""
    for n in c.names:
        c.kill(n)
    shutil.rmtree(c.dir)
    subprocess.run([c.bin, "restore", c.tmp + "/backup", "--dir", c.dir, *c.spec], check=True, stdout=subprocess.DEVNULL)
    c.profile()
    for n in c.names:
        c.start(n)
    c.ready()
