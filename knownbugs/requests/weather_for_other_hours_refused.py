"""Observations for past days are on their way, while four forecasts for tomorrow are fed. They share no hour, so all must be taken.
--control feeds three."""

from _requests import *


def slow_upload(c, what, **tables):
    """Sends an import but for its last bytes, as on a slow link. The function returned sends those and gives the answer."""
    body = (
        b"".join(b'--XX\r\nContent-Disposition: form-data; name="%s"; filename="f.csv"\r\n\r\n%s\r\n' % (k.encode(), v.encode()) for k, v in tables.items())
        + b"--XX--\r\n"
    )
    h = http.client.HTTPSConnection("127.0.0.1", c.port["a"] + 2, context=c.tls, timeout=60)
    h.putrequest("POST", "/v1/imports/" + what)
    for k, v in {"Authorization": "Bearer " + c.token, "Content-Type": "multipart/form-data; boundary=XX", "Content-Length": len(body)}.items():
        h.putheader(k, v)
    h.endheaders(body[:-10])
    time.sleep(1)

    def finish():
        h.send(body[-10:])
        r = h.getresponse()
        return r.status, json.loads(r.read())

    return finish


c = Cluster(servers=1, speed=0)
enrol(c)
now = int(time.time()) // 3600 * 3600


def feed(a, b):
    c.ok("POST", "/v1/feeds/weather", [dict(zone="default", points=[dict(at=iso(now + h * 3600), outdoor_c=-5) for h in range(a, b)])])


feed(-168, 48)
finish = slow_upload(c, "weather", weather="time,temp_c\n" + "\n".join(f"{iso(now - h * 3600)},-6" for h in range(100, 48, -1)))
for _ in range(3 if CONTROL else 4):
    feed(24, 48)
a = finish()
assert a[0] in (200, 409), a
say("the observations got", *a)
sys.exit(int(a[0] != 200))
