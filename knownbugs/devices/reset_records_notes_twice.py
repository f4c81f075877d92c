#!/usr/bin/env python3
"""A device loses its memory and keeps its password. It goes on, and a note of its new life is recorded. The operator then records the factory reset,
as the alarm `device_forgot` says to. The device restarts with its new password and repeats the note, as package device does after a reboot.
The note should be in the record once. Control: the password is revoked and exported again instead."""

from _homes import *

c = Cluster(servers=1, speed=0, shards=1)
password = enrol(c, ("d", "h"))["d"]
now = int(c.now())
minute = now // 60
old, new = [1, POWER_CUT, (now - 7200) * 1000, 0, minute - 110], [1, OVERRIDE, (now - 60) * 1000, 0, minute + 60]
for note in (old, new):
    h = Hand.login(c, "d", password)
    assert h.deliver([note])
    h.sock.close()
c.ok("POST", "/v1/devices/d/" + ("revoke" if CONTROL else "reset"), {})
assert Hand.login(c, "d", c.ok("POST", "/v1/credentials", {})[0]["password"]).deliver([new])
n = len(notes_of(c, "h", "override"))
verdict(n != 1, f"one override is in the record {n} times")
