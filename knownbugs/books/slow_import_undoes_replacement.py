#!/usr/bin/env python3
"""A large import that is still being read is refused if it would undo a small one that overtook it. A nightly file lists the battery b1 as active.
While it is being sent, a small import says that b2 replaces b1. Expected: the nightly file is refused, or b1 stays out. With --control the small import also lists b1 as removed."""

from _books import *

c = office()
head = "device_id,home_id,kind,rated_kw,capacity_kwh,status,replaces\n"
c.load(devices=head + "b1,h1,battery,5,13,active,")
body = (
    '--XX\r\nContent-Disposition: form-data; name="devices"; filename="f.csv"\r\n\r\n'
    + head
    + "b1,h1,battery,5,13,active,\n"
    + ",,,,,,\n" * 700000
    + "\r\n--XX--\r\n"
).encode()
slow = http.client.HTTPSConnection("127.0.0.1", c.port["a"] + 2, context=c.tls, timeout=60)
slow.putrequest("POST", "/v1/imports/fleet")
for k, v in ("Authorization", "Bearer " + c.token), ("Content-Type", "multipart/form-data; boundary=XX"), ("Content-Length", len(body)):
    slow.putheader(k, v)
slow.endheaders()
slow.send(body[: len(body) // 2])
time.sleep(1.5)
say(c.load(devices=head + "b2,h1,battery,5,13,active,b1\n" + ("b1,h1,,,,removed," if CONTROL else "")).get("changes"))
time.sleep(0.5)
slow.send(body[len(body) // 2 :])
answer = slow.getresponse()
say(answer.status, answer.read())
status = c.listed("devices", "device_id")["b1"]["status"]
verdict(status == "active", f"the earlier import gave {answer.status}, and the replaced battery is {status}")
