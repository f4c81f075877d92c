"""A homes file with a medical flag and a new home is on its way, while a devices file lists an unrelated device as removed that was never
enrolled. They share no row, so both must be taken. --control has the devices file list an enrolled device as removed instead."""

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
enrol(c, 4, 5)
finish = slow_upload(c, "fleet", homes="home_id,transformer_id,medical\nh2,t0,yes\nnew,t0,no")
b = c.upload("fleet", devices="device_id,home_id,status\n" + ("h19-heat" if CONTROL else "old7") + ",h19,removed")
assert b[0] == 200, b
a = finish()
assert a[0] in (200, 409), a
medical = c.ok("GET", "/v1/homes/h2").get("medical", False)
say("the homes file got", a[0], a[1].get("message", ""), "; h2 is medical:", medical)
sys.exit(int(not medical))
