#!/usr/bin/env python3
"""A device is enrolled after the backup, and its password is exported, leaks and is revoked. After the restore the admin follows the runbook: first the revocation,
which fails since the device is unknown, then the import. Expected: the leaked password is neither accepted nor given out again. The control enrols it before the backup."""

from _ops import *

c = Cluster(servers=1, shards=1, speed=1)
enrol_few(c, 8)
c.go()


def add():
    assert c.upload("fleet", homes="home_id,transformer_id,medical\nnew,t0,no", devices="device_id,home_id,kind,rated_kw\nnew-heat,new,heat_pump,3")[0] == 200


if CONTROL:
    add()
file = backup(c)
add()
leaked = password(c, "new-heat")
c.ok("POST", "/v1/devices/new-heat/revoke")
assert not accepted(c, "new-heat", leaked)
restore(c, file)
say("repeating the revocation:", c.api("POST", "/v1/devices/new-heat/revoke"))
add()
works, again = accepted(c, "new-heat", leaked), password(c, "new-heat") == leaked
say("after the import the leaked password is accepted:", works, "; it is given out again:", again)
sys.exit(works or again)
