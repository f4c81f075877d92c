#!/usr/bin/env python3
"""The webhook's receiver is broken for 15 s, and answers 400 to everything. Meanwhile a server goes down and comes back, and five lasting alarms are due. It is then mended.
Expected: all that waited follow in about 20 s (45 are allowed), the ended one too. In the control it answers 500."""

from rig import *
from _requests import *

c = Cluster(speed=5)
overloaded(c, 5)
broken = [True]
w = Receiver(lambda alarms: (500 if CONTROL else 400) if broken else 200)
hook(c, w)
down = next(n for n in "cb" if n != c.layout()[0])
c.kill(down)
assert eventually(lambda: "server_down" in c.alarms(), 20)
time.sleep(15)
c.start(down)
c.ready()
assert eventually(lambda: "server_down" not in c.alarms(), 20)
time.sleep(7)
broken.clear()
due = {f"over_without_event:t{i}" for i in range(5)} | {"server_down:" + down}
eventually(lambda: due <= w.ids(), 45)
say("not posted 45 s after it was mended:", sorted(due - w.ids()))
sys.exit(bool(due - w.ids()))
