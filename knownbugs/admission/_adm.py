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


def shed(c, t, minutes):
    return c.ok("POST", f"/v1/transformers/{t}/shed", dict(request_id=rid(), duration_min=minutes))


def status(c, event):
    return c.ok("GET", f"/v1/events/{event}")


def report(c, event, query=""):
    return c.ok("GET", f"/v1/events/{event}/reduction" + query)


def admitted_at(e, t):
    return next((p["admitted_kw"] for p in e.get("promises", []) if uniso(p["from"]) <= t < uniso(p["until"])), 0)


def normal_kw(f, devs=None):
    """The mean draw of the heat pumps with no event. No cut can give more than that for long."""
    return sum(0.1 * (21 - f.outdoor) / 2.4 for d in devs or f.devs if d.kind == "heat")


def held(d, a, b):
    return any(d.cap(m) == 0 for m in range(int(a // 60), int(b // 60)))


def offline(devs, value=True):
    for d in devs:
        d.offline = value


def medical(c, devs):
    body = "home_id,transformer_id,medical\n" + "\n".join(f"{d.home},{d.t},yes" for d in devs)
    a = c.upload("fleet", homes=body)
    if a[0] == 428:
        a = c.upload("fleet?confirm=true", homes=body)
    assert a[0] == 200, a


def rename(c, f, transformers, to, kva=60):
    body = "transformer_id,feeder,kva\n" + "\n".join(f"{t},{to},{kva}" for t in transformers)
    a = c.upload("fleet", transformers=body)
    if a[0] == 428:
        a = c.upload("fleet?confirm=true", transformers=body)
    assert a[0] == 200, a


def doubts(c, kind):
    return {s["id"]: s for s in c.ok("GET", "/v1/quality?limit=1000&kind=" + kind)["sources"]}


def verdict(bad, text):
    say(("FAULT: " if bad else "ok: ") + text)
    sys.exit(1 if bad else 0)
