#!/usr/bin/env python3
"""A call, an extension, an import and a device reset are each repeated with their request id, after a later change to the same thing.
Expected: the first answer. In particular an old reset must not hand out the password that a later one made.
With --control nothing changes in between, and the import, whose repeat always differs, is left out."""

from _ops import *

c = Cluster(speed=30)
f = Fleet(c, feeders=1, per_feeder=2)
c.wait(4)
bad = []


def repeat(name, r, between, pick, **k):
    first = pick(c.ok(*r, **k))
    if not CONTROL:
        between()
    again = pick(c.ok(*r, on="b", **k))
    say(f"{name}: first {first}\n  repeat {'the same' if again == first else again}")
    if again != first:
        bad.append(name)


change = lambda **k: c.ok("POST", "/v1/events/1/changes", dict(k, request_id=rid()))
event = lambda e: {k: e.get(k) for k in ("revision", "end", "cancelled")}
repeat("call", ("POST", "/v1/events", dict(request_id=rid(), start=iso(c.soon(120)), duration_min=60, ask_kw_per_home=1)), lambda: change(by_min=-10), event)
repeat("extension", ("POST", "/v1/events/1/changes", dict(request_id=rid(), by_min=30)), lambda: change(cancel=True), lambda a: event(a["event"]))
repeat(
    "reset", ("POST", f"/v1/devices/h0-heat/reset?request_id={rid()}"), lambda: c.ok("POST", "/v1/devices/h0-heat/revoke"), lambda a: a["password"][:6] + "..."
)
if not CONTROL:
    c.ok("PUT", "/v1/homes/h2/transformer", dict(transformer="t1"))
    repeat(
        "import",
        ("POST", f"/v1/imports/fleet?request_id={rid()}", form(homes="home_id,transformer_id,medical\nh1,t0,yes\nh2,t0,no")),
        lambda: 0,
        lambda a: {k: a.get(k) for k in ("changes", "overruled")},
        ctype=FORM,
    )
sys.exit(bool(bad))
