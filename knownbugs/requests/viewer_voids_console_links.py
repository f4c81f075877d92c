#!/usr/bin/env python3
"""An operator gets a console link. A viewer then asks for 1,000 links of their own, and the operator opens theirs.
Expected: it works, being unused and seconds old. In the control the viewer asks for 10."""

from rig import *
from _requests import *

c = Cluster(servers=1, speed=1)
viewer = add(c, "vic", "viewer")
ticket = c.ok("POST", "/v1/tickets")["ticket"]
h = http.client.HTTPSConnection("127.0.0.1", c.port["a"] + 2, context=c.tls)


def post(path, **headers):
    h.request("POST", path, None, headers)
    r = h.getresponse()
    r.read()
    return r.status


for _ in range(10 if CONTROL else 1000):
    post("/v1/tickets", Authorization="Bearer " + viewer)
code = post("/sign-in", Ticket=ticket)
say("the operator's link: HTTP", code)
sys.exit(code != 200)
