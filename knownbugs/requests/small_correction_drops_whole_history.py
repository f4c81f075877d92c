"""While a week of history is being uploaded, someone corrects two hours of each meter. Only those two hours of the week may be left out.
--control lets the week's upload end first."""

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
head, *rows = c.week["meter_history"].split("\n")
fix = [r for i, r in enumerate(rows) if i % 168 in (100, 101)]
assert eventually(lambda: c.ok("GET", "/v1/status")["reporting"] == 100, 40, 1)
finish = slow_upload(c, **c.week)
if CONTROL:
    a = finish()
b = c.upload("history", meter_history="\n".join([head] + fix))
if not CONTROL:
    a = finish()
assert a[0] == b[0] == 200, (a, b)
say(f"the week, {len(rows)} meter rows and", c.week["device_history"].count("\n"), "device rows:", str(a[1])[:330])
say("the correction:", b[1])
time.sleep(3)
got = firm(c)
assert c.upload("history", **c.week)[0] == 200
time.sleep(3)
due = firm(c)
left = sum(u["readings"] for u in a[1].get("unused") or [] if u["reason"] == "overtaken")
say(f"{left} meter readings were left out for {len(fix)} later ones; firm kW is {got:.1f}, and {due:.1f} once the week is sent again")
lost = left > len(fix)
say("FAULT: the whole week was dropped" if lost else "ok")
sys.exit(int(lost))
