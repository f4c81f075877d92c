"""Shared by the scripts of this folder."""

from rig import *

CONTROL = "--control" in sys.argv


def preview(c, start, minutes, kw=None, **more):
    if kw:
        more["ask_kw_per_home"] = kw
    return c.ok("POST", "/v1/previews", dict(start=iso(start), durations_min=[minutes], **more))["offers"][0]


def change(c, event, **what):
    """Like the Go client, it repeats the request after a 503."""
    body, until = dict(request_id=rid(), **what), time.time() + 20
    while (a := c.api("POST", f"/v1/events/{event}/changes", body))[0] == 503 and time.time() < until:
        time.sleep(0.1)
    return a


def held(d, a, b):
    return any(d.cap(m) == 0 for m in range(int(a // 60), int(b // 60)))


def verdict(bad, text):
    say(("FAULT: " if bad else "ok: ") + text)
    sys.exit(1 if bad else 0)
