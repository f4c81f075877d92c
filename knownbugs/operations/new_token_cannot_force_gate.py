#!/usr/bin/env python3
"""The admin's token is replaced, and that is confirmed. A moment later all three servers are killed, and two come back.
Expected: the new token forces the gate. The control makes three more changes, over six seconds, before the kill. It tries three times."""

from _ops import *

c = Cluster(shards=1, speed=1)
enrol_few(c)
c.go()
for _ in range(1 if CONTROL else 3):
    time.sleep(2)
    old = c.token
    c.token = c.ok("POST", "/v1/operators", dict(name="admin", role="admin"))["token"]
    for kw in (40, 41, 42) if CONTROL else ():
        c.ok("POST", "/v1/transformers/t0/derate", dict(request_id=rid(), limit_kw=kw))
        time.sleep(2)
    kill_all(c)
    c.start("a")
    c.start("b")
    time.sleep(4)
    say(
        "on a and b, the replaced token gets",
        [c.api("GET", "/v1/me", on=n, token=old)[0] for n in "ab"],
        "and the new one",
        [c.api("GET", "/v1/me", on=n)[0] for n in "ab"],
    )
    answers = [c.api("POST", "/v1/cluster/force-gate", {"accept_loss": True}, on=n) for n in "ab"]
    say("force-gate with the new token:", answers[0])
    if all(a[0] != 200 for a in answers):
        sys.exit(1)
    c.start("c")
    c.ready()
