#!/usr/bin/env python3
"""A medical list has a column of notes, in which two rows have a lone quote as a ditto mark. Everything between the two
quotes is read as one note, so the rows there are never imported. The answer is 200, and those homes are then cut.
Expected: the homes are flagged, or the import is refused, or its answer says that lines were joined.
With --control the notes say "same"."""

from _field import *

c = Cluster(servers=1, speed=60)
f = Fleet(c, feeders=1, per_feeder=2)
c.wait(4)
ditto = "same" if CONTROL else '"'
notes = ["oxygen", ditto, "dialysis", "ventilator", "stair lift", ditto, "oxygen"]
listed = [f"h{i}" for i in range(len(notes))]
code, answer = c.upload("fleet", homes="home_id,medical,note\n" + "".join(f"{h},yes,{n}\n" for h, n in zip(listed, notes)))
if code in (400, 428):
    verdict(False, f"refused: {answer}")
assert code == 200, answer
missed = [h for h in listed if not c.ok("GET", "/v1/homes/" + h).get("medical")]
say("answer:", {k: v for k, v in answer.items() if k != "changes"})
if missed and answer.get("notes"):
    verdict(False, "the answer warns of it")
start = c.soon(6)
c.call(start, 30, 1.5)
c.until(start + 15 * 60)
say("minutes held off, of the first 15:", {h: f.home[h].held_off(start, start + 900) for h in listed})
verdict(missed, f"{len(missed)} of {len(listed)} listed homes are not medical after a 200: {missed}")
