"""An event has just ended and its feeder is recovering. One transformer of ten is shed for two hours. Expected: homes behind the
other nine do not notice (C9): their plans keep about the turns that they had. --control: no shed."""

from _adm import *

c = Cluster(speed=60)
f = Fleet(c, feeders=1, per_feeder=10)
c.wait(4)
start = c.soon(6)
c.call(start, 30, 1)
c.until(start + 1800 + 300)
others = [d for d in f.devs if d.t != "t0"]
m0 = int(c.now() // 60) + 10
span = range(m0, m0 + 100)
off = lambda: sum(d.cap(m) == 0 for d in others for m in span) / len(others)
last = lambda: sum(d.plan["caps"][-1][0] - m0 for d in others if d.plan and d.plan["caps"]) / len(others)
before, ends = off(), last()
if not CONTROL:
    say(shed(c, "t0", 120)["admitted_kw"])
c.wait(8)
say(f"minutes held off of the next 100, for each home elsewhere: {before:.0f} before, {off():.0f} after; plans end in {ends:.0f} and {last():.0f} minutes")
verdict(off() > before + 10 or last() > ends + 45, f"the plans of homes outside the shed end {last() - ends:.0f} minutes later")
