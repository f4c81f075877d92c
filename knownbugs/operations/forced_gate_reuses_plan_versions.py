#!/usr/bin/env python3
"""An event is called and armed while a is down. Then c goes missing, b returns on an old copy of its disk, and the gate is forced
with --accept-loss, so the event is lost. Another is called. Expected: no device is sent, or is recorded as holding, a version
that it already has with other contents. The control keeps b's own disk."""

from _ops import *

c = Cluster(shards=1, speed=20)
f = Returning(c, feeders=1, per_feeder=2, homes=15)
c.wait(3)


def first(on):
    c.wait(2)
    e = c.call(c.soon(40), 90, 1, on=on)
    assert eventually(lambda: sum(d.held > 0 for d in f.devs) >= 20), e
    time.sleep(1)
    for d in f.devs:
        d.offline = True  # the servers' outage takes their links, and they come back a little later


lose_with_forced_gate(c, first)
say("events after the forced gate:", [e["id"] for e in c.ok("GET", "/v1/events") or []])
e = c.call(c.soon(15), 45, 1)
say("second call: event", e["id"], e["decision"], e["admitted_kw"], "kW")
c.wait(1)
for d in f.devs:
    d.offline = False
c.wait(5)


def believed(d):
    v = c.ok("GET", f"/v1/homes/{d.home}")["devices"][0]
    return next((p for p in v.get("plans", []) if p["version"] == v.get("held") == d.held), None)


wrong = [d for d in f.devs if (p := believed(d)) and p.get("cut_end", 0) != d.plan["cut_end"]]
twice = [d for d in f.devs if d.clash]
for d in twice[:1]:
    say(
        d.id,
        "was sent version",
        d.clash[0][0]["version"],
        "with the cut ending at",
        hm(d.clash[0][0]["cut_end"] * 60),
        "and again with",
        hm(d.clash[0][1]["cut_end"] * 60),
    )
say("event status", c.ok("GET", f"/v1/events/{e['id']}")["homes"], "alarms", c.alarms())
say(
    f"devices sent one version with two contents: {len(twice)}; devices whose acknowledged plan in the ledger is not the one that they hold: {len(wrong)}, of {len(f.devs)}"
)
sys.exit(bool(twice or wrong))
