"""A programme allows one event a day. Feeder f0 has a cut booked, and a fleet-wide event follows it, so f1 must make up for f0's recovery too.
f0's cut is then cancelled, before any preheating, so there will be no recovery. No server or link fails.
Expected: the fleet-wide event cuts about what was asked, and not much over twice that.
With --control the cancel comes before the second call."""

from _peaks import *

c = Cluster(servers=1, shards=2, speed=220)
f = Grid(c, [("f0", 70, 20)] * 6 + [("f1", 70, 20)] * 9)
programme(c, max_events_per_day=1)
f.wait(8)
first = call(c, c.soon(140), 120, 1.5, scope=["f0"], rebound_ceiling_pct=130)
need(first["admitted_kw"] > 60, "the first call got too little")
if CONTROL:
    change(c, first, cancel=True)
f.wait(4)
e = call(c, cut_of(first)[1] + 900, 60, 0.17, rebound_ceiling_pct=130)
need(e["decision"] != "refused", told(e))
change(c, first, cancel=True)
f.until(cut_of(e)[1] + 60)
say("promises:", status(c, e)["event"]["promises"], "given by feeder:", [round(f.gave(*cut_of(e), f.on(x))) for x in ("f0", "f1")])
gave = f.gave(*cut_of(e))
verdict(gave > 2.5 * e["asked_kw"], f"asked {e['asked_kw']:.0f} kW, admitted {e['admitted_kw']:.0f}, and homes gave {gave:.0f}")
