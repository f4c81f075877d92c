"""An event stands on feeder f0, which is then renamed. A preview for the same hour under the new name gets only what the event has
left. Expected: it names that event as the one that it comes on top of (C11). --control: no rename."""

from _adm import *

c = Cluster(speed=30)
f = Fleet(c)
c.wait(3)
start = c.soon(30)
c.call(start, 60, 0.6, scope=["f0"])
name = "f0"
if not CONTROL:
    name = "oak"
    rename(c, f, [f"t{i}" for i in range(5)], name)
c.wait(2)
o = preview(c, start, 60, 1, scope=[name])
say(o["firm_kw"], o["reason"])
verdict(not o.get("beside"), f"the preview comes on top of events {[e['id'] for e in o.get('beside') or []]}")
