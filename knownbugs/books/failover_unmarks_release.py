#!/usr/bin/env python3
"""A release in the cut is marked overridden. Four homes are released three minutes before the cut ends. The server is killed at once, and is back after the cut.
Expected: the rows are marked as overridden. With --control the server keeps running."""

from _books import *

c = Servers()
f = Town(c)
start, end = event(c, 15)
freed = f.cut(start, 15)[:4]
c.until(end - 175)
for d in freed:
    c.release(d.home, force=True)
if not CONTROL:
    c.kill("a")
    c.until(end + 60)
    c.restart()
c.until(end + 360)
need(len(c.record(event=1, kind="override")) == 4, "the releases are recorded")
marked = sum(c.rows()[d.home]["overrode"] for d in freed)
verdict(marked < 4, f"{marked} of 4 released homes are marked as overridden")
