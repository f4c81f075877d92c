"""One feeder has eight roomy transformers. An event asks 0.7 kW a home of the transformers t0 and t1 for one hour, and is admitted.
A light event is then called on the other six, from half an hour before that until half an hour after it. No server or link fails.
Expected: the homes of t0 and t1 still give what their event was promised. It is right too if the second call gets less, or is refused.
With --control there is no second event."""

from _peaks import *

c = Cluster(servers=1, shards=1, speed=100)
f = Grid(c, [("f0", 90, 20)] * 8)
f.wait(10)
start = c.soon(45)
e = call(c, start, 60, 0.7, scope=["t0", "t1"], rebound_ceiling_pct=130)
say(told(e))
need(e["admitted_kw"] > 18, "the first call got too little")
if not CONTROL:
    say(told(call(c, start - 1800, 120, 0.1, scope=list(f.by_t)[2:], rebound_ceiling_pct=130)))
end = start + HOUR
f.until(end + 600)
homes = f.by_t["t0"] + f.by_t["t1"]
gave, report = f.gave(start, end, homes), insist(c, "GET", f"/v1/events/{e['id']}/reduction")
verdict(
    max(gave, report["mean_kw"]) < 0.7 * e["admitted_kw"],
    f"t0 and t1 were promised {e['admitted_kw']:.1f} kW and gave {gave:.1f} (reported {report['mean_kw']:.1f}, firm {report['firm_kw']:.1f})",
)
