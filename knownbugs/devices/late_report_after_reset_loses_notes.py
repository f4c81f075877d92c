#!/usr/bin/env python3
"""A device has had three power-cut notes recorded. It has a factory reset and keeps its password, and its first new note is recorded.
Then a delayed copy of its last report from before the reset arrives. That must do no harm. It is recorded again, and the device's next
note is called recorded, and is not. Control: no delayed copy."""

from _homes import *

c = Cluster(servers=1, speed=0, shards=1)
password = enrol(c, ("d", "h"))["d"]
now = int(c.now())
minute = now // 60
cut = lambda number, ago: [number, POWER_CUT, (now - ago) * 1000, 0, (now - ago) // 60 + 1]
old, first, second = [cut(1, 9000), cut(2, 6000), cut(3, 110)], cut(1, 50), [2, OVERRIDE, 0, 0, minute + 60]
before = Hand.login(c, "d", password)
for note in old:
    assert before.deliver([note])
after = Hand.login(c, "d", password)
assert after.deliver([first])
if not CONTROL:
    before.say([old[2]])
    after.hear(2)
told = 0
for _ in range(6):
    after.say([second])
    told = max([told] + [down.get(4, 0) for down in after.hear(0.5)])
notes = notes_of(c, "h")
twice = sum(n["at"] == old[2][2] for n in notes)
overrides = sum(n["kind"] == OVERRIDE for n in notes)
verdict(
    twice != 1 or overrides != 1,
    f"the old note is in the record {twice} times; the override {overrides} times, and the device was told that notes up to {told} are recorded",
)
