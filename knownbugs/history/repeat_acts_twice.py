#!/usr/bin/env python3
"""An export of passwords and an import of weather are each sent twice with one request id. Expected: one row each in the record, and the export's
repeat does not give the password that a revocation has since made. Then an id is used again for another request, on an export and on an
acknowledgement of alarms. Expected: 409. With --control the same is done with opt-outs."""

from _ops import *

c = Cluster(speed=1)
small(c)
bad = []


def check(name, got, want):
    say(f"{name}: {got}, expected {want}")
    if got != want:
        bad.append(name)


def rows(word):
    return sum(word in a.get("detail", "") for a in actions(c))


if CONTROL:
    for _ in range(2):
        c.ok("PUT", "/v1/homes/h0/opt-out?request_id=one", {"from": day(1), "until": day(2)})
    check("rows for one opt-out", rows(" until "), 1)
    check("its id on another", c.api("PUT", "/v1/homes/h0/opt-out?request_id=one", {"from": day(3), "until": day(4)})[0], 409)
    sys.exit(bool(bad))
export = lambda device: c.api("POST", "/v1/credentials?request_id=one", dict(devices=[device]))
first = export("h0-heat")
c.ok("POST", "/v1/devices/h0-heat/revoke")
again = export("h0-heat")
check("rows for one export", rows("export the passwords"), 1)
check("its repeat gave a newer password", again[0] == 200 and again != first, False)
check("its id on another export", export("h1-heat")[0], 409)
weather = form(weather="zone,time,temp_c\n" + "".join(f"default,{iso(START + h * 3600)},-5\n" for h in range(24)))
for _ in range(2):
    c.ok("POST", "/v1/imports/weather?request_id=two", weather, ctype=FORM)
check("rows for one import of weather", rows("import weather"), 1)
c.ok("PUT", "/v1/settings?confirm=true", dict(time_zone="UTC", retention_days=400))
c.kill("c")
end = time.time() + 40
while (
    len(ids := [a["id"] for a in (lambda a: a[1] if a[0] == 200 else [])(c.api("GET", "/v1/alarms")) if a["code"] in ("retention_shortened", "server_down")])
    < 2
):
    assert time.time() < end
    time.sleep(1)
c.ok("POST", "/v1/alarms/acknowledge?request_id=three", ids[:1])
code = c.api("POST", "/v1/alarms/acknowledge?request_id=three", ids[1:])[0]
check("one id on the acknowledgement of another alarm", code, 409)
say("  acknowledged:", {a["id"]: "acknowledged_by" in a for a in c.ok("GET", "/v1/alarms") if a["id"] in ids})
sys.exit(bool(bad))
