#!/usr/bin/env python3
"""While a is down, a device is reset, its new password leaks and is revoked. The gate is then forced over an old copy of b's disk,
which loses both changes. The admin repeats the revocation. Expected: the leaked password is not accepted, and is never given
out again. The control keeps b's own disk."""

from _ops import *

c = Cluster(shards=1, speed=1)
enrol_few(c)
c.go()


def leak(on):
    leaked = {d: c.ok("POST", f"/v1/devices/{d}/reset", on=on)["password"] for d in ("d0", "d1")}
    for d in leaked:
        c.ok("POST", f"/v1/devices/{d}/revoke", on=on)
    assert not any(accepted(c, d, pw, c.port[on] + 3) for d, pw in leaked.items())
    return leaked


leaked = lose_with_forced_gate(c, leak)
c.ok("POST", "/v1/devices/d0/revoke")
time.sleep(1)
works = accepted(c, "d0", leaked["d0"])
say("d0 is revoked again; its leaked password is accepted:", works)
same = c.ok("POST", "/v1/devices/d1/reset")["password"] == leaked["d1"]
say("d1 is reset; its new password is the leaked one:", same)
sys.exit(works or same)
