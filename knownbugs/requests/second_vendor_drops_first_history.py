"""Two vendors' device histories, for different homes behind the same transformers, are imported side by side. The upload that began
first ends last. Both must be used. --control lets the first end before the second begins."""

from _requests import *


def slow_upload(c, **tables):
    """Sends a history import but for its last bytes, as on a slow link. The function returned sends those and gives the answer."""
    body = (
        b"".join(b'--XX\r\nContent-Disposition: form-data; name="%s"; filename="f.csv"\r\n\r\n%s\r\n' % (k.encode(), v.encode()) for k, v in tables.items())
        + b"--XX--\r\n"
    )
    h = http.client.HTTPSConnection("127.0.0.1", c.port["a"] + 2, context=c.tls, timeout=60)
    h.putrequest("POST", "/v1/imports/history")
    for k, v in {"Authorization": "Bearer " + c.token, "Content-Type": "multipart/form-data; boundary=XX", "Content-Length": len(body)}.items():
        h.putheader(k, v)
    h.endheaders(body[:-100])
    time.sleep(1)

    def finish():
        h.send(body[-100:])
        r = h.getresponse()
        return r.status, json.loads(r.read())

    return finish


class Keeping(Cluster):
    """Keeps the week of history that the rig makes, in place of importing it."""

    def upload(s, what, **tables):
        if what == "history" and not hasattr(s, "week"):
            s.week = tables
            return 200, None
        return Cluster.upload(s, what, **tables)


def firm(c):
    return c.ok("POST", "/v1/previews", dict(start=iso(c.soon(15)), durations_min=[120]))["offers"][0]["firm_kw"]


c = Keeping(servers=1, shards=1, speed=1)
f = Fleet(c, feeders=1, per_feeder=5, kva=100)
assert c.upload("history", meter_history=c.week["meter_history"])[0] == 200
head, *rows = c.week["device_history"].split("\n")
small = lambda row: int(row[1 : row.index("-")]) % 20 == 0  # the second vendor has one home on each transformer
first, second = ("\n".join([head] + [r for r in rows if small(r) == which]) for which in (False, True))


def ready():
    assert eventually(lambda: c.ok("GET", "/v1/status")["reporting"] == 100, 40, 1)


ready()
none = firm(c)
finish = slow_upload(c, device_history=first)
if CONTROL:
    a = finish()
b = c.upload("history", device_history=second)
if not CONTROL:
    a = finish()
assert a[0] == b[0] == 200, (a, b)
say("first vendor,", first.count("\n"), "rows:", str(a[1])[:330])
say("second vendor,", second.count("\n"), "rows:", b[1])
time.sleep(3)
got = firm(c)
assert c.upload("history", device_history=first)[0] == 200
time.sleep(3)
due = firm(c)
say(f"firm kW: {none:.1f} with no device history, {got:.1f} after both imports, {due:.1f} once the first is sent again")
lost = any(u["reason"] == "overtaken" for u in a[1].get("unused") or [])
say("FAULT: the first file was dropped, though the second gave none of its readings" if lost else "ok")
sys.exit(int(lost))
