#!/usr/bin/env python3
"""Each home that held a plan has a settlement row. Five devices' links fail upwards just as the event is called: they get their plans and keep them, unheard.
They are heard again 10 hours after the cut. Expected: each has a row with credit. With --control they are heard again an hour after the cut."""

from _books import *

c = Servers()
f = Town(c)
c.until(START + 180)
away = f.devs[:5]
for d in away:
    d.mute = True
start, end = event(c, 20)
c.until(end + 7 * 60)
away = [d for d in away if d.held_off(start, end) == 20]
need(away, "the unheard homes are cut")
f.skip(end + (1 if CONTROL else 10) * 3600)
c.wait(23)
for d in away:
    d.mute = False
c.wait(5)
rows = c.rows()
acks = {e["home"] for e in c.record(event=1, kind="ack")}
say([(d.home, d.home in acks, show(rows.get(d.home))) for d in away[:2]], c.counts())
missing = [d.home for d in away if d.home not in rows]
verdict(missing, f"{len(missing)} of {len(away)} homes that were held off for the whole cut have no row")
