#!/usr/bin/env python3
"""An OpenADR client calls "level 1, now, for 20 minutes". A backup is taken before the cut begins, and restored. The client posts the
same body while the event is suspended; and again an hour after the control room has confirmed it and it has ended.
Expected: a 201 means an event that cuts (a refusal would do for the first). The control has no restore."""

from rig import *
from _requests import *

c = Cluster(servers=1, speed=60)
f = Fleet(c, feeders=1, per_feeder=2)
c.wait(3)
pid = program(c)
body = event(pid, NOW, 20)
c.until(c.soon(1) + 2)
first = create(c, body)
end = uniso(actual(c, first["id"])["end"])
bad = []


def post(when):
    code, e = c.api("POST", ADR + "/events", body)
    cutting = [x["id"] for x in c.ok("GET", "/v1/events") if x["phase"] in ("scheduled", "cutting")]
    say(f"{when}, at {hm(c.now())}: HTTP {code}, event {e.get('id')} {e.get('intervalPeriod')}; events that will cut: {cutting}")
    if code == 201 and not cutting:
        bad.append(when)
    return cutting


if not CONTROL:
    backup(c)
    restore(c)
    c.wait(4)
    assert actual(c, first["id"]).get("unconfirmed"), "the event was not suspended"
if not post("a repeat"):
    assert c.ok("POST", f"/v1/events/{first['id']}/changes", dict(request_id=rid(), confirm=True))["event"]["decision"] != "refused"
c.until(end + 1800)
post("a new call, after the cut")
say("201 with no cut:", bad)
sys.exit(bool(bad))
