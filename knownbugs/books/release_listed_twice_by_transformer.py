#!/usr/bin/env python3
"""`kind=override` lists each override once for its home. One home is released once, and the record is read by its transformer.
Expected: one entry. With --control it is read by the event."""

from _books import *

c = Servers()
f = Town(c)
start, end = event(c, 30)
d = f.cut(start, 10)[0]
c.release(d.home, force=True, reason="newborn")
c.wait(1)
entries = c.record(kind="override", **(dict(event=1) if CONTROL else dict(transformer=d.t)))
say(entries)
verdict(len(entries) != 1, f"one release is listed {len(entries)} times")
