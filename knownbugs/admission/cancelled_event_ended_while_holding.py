"""An event is cancelled 25 seconds into its cut. Its homes are off, and restart in turns. Expected: while it holds any home its
phase is recovering (M15). --control: it is cancelled a minute later."""

from _adm import *

c = Cluster(speed=20)
f = Fleet(c)
c.wait(2)
start = c.soon(5)
c.call(start, 60, 1)
c.until(start + 25 + 60 * CONTROL)
say(change(c, 1, cancel=True)[1]["event"]["phase"])
bad = 0
for _ in range(6):
    c.wait(0.5)
    st = status(c, 1)
    m = int(c.now() // 60)
    n = sum(d.cap(m) == 0 for d in f.devs)
    say(hm(c.now()), "phase", st["event"]["phase"], "held", st["homes"]["held"], "outstanding", st.get("outstanding"), "truly held off", n)
    bad += st["event"]["phase"] == "ended" and n > 20
rows = c.ok("GET", "/v1/events/1/settlement") or []
say("settlement rows", len(rows), "true kWh", round(f.cut_kw(start, c.now()) * (c.now() - start) / 3600, 1))
verdict(bad > 1, "the event shows as ended while it holds homes off" if bad > 1 else "it is recovering")
