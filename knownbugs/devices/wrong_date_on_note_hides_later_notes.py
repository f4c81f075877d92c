#!/usr/bin/env python3
"""A device whose real-time clock is a year ahead reports a power cut, dated by that clock. Later it has a factory reset, keeps its password, and
reports another power cut as note 1, with the right date. It is told that this is recorded, so the record should have it.
Control: the first note has the right date."""

from _homes import *

c = Cluster(servers=1, speed=0, shards=1)
password = enrol(c, ("d", "h"))["d"]
now = int(c.now())
cut = lambda when: [1, POWER_CUT, when * 1000, 0, when // 60 + 5]
assert Hand.login(c, "d", password).deliver([cut(now - 7200 + (0 if CONTROL else 365 * 86400))])
told = Hand.login(c, "d", password).deliver([cut(now - 600)])
kept = any(n["at"] == (now - 600) * 1000 for n in notes_of(c, "h"))
verdict(not kept, f"the device was told that its note is recorded: {told}; the record has it: {kept}")
