"""One feeder has twelve roomy transformers. An event asks 0.85 kW a home of the transformer t0 alone, and is promised most of that.
A second event then asks 0.05 kW a home of the other eleven, for the same hours. No server or link fails.
Expected: t0's homes still give what their event was promised. It is right too if the second call gets less, or is refused.
With --control there is no second event."""

from _peaks import *

c = Cluster(servers=1, shards=1, speed=120)
f = Grid(c, [("f0", 90, 20)] * 12)
f.wait(8)
start = c.soon(15)
e = call(c, start, 120, 0.85, scope=["t0"], rebound_ceiling_pct=130)
say(told(e))
need(e["admitted_kw"] > 10, "the first call got too little")
if not CONTROL:
    say(told(call(c, start, 120, 0.05, scope=list(f.by_t)[1:], rebound_ceiling_pct=130)))
end = start + 2 * HOUR
f.until(end + 600)
homes = f.by_t["t0"]
gave, report = f.gave(start, end, homes), insist(c, "GET", f"/v1/events/{e['id']}/reduction")
say("shortfall:", status(c, e)["event"].get("shortfall"))
verdict(
    max(gave, report["mean_kw"]) < 0.7 * e["admitted_kw"],
    f"t0 was promised {e['admitted_kw']:.1f} kW and gave {gave:.1f} (reported {report['mean_kw']:.1f}, firm {report['firm_kw']:.1f}); "
    f"{sum(d.held_off(start, end) > 0 for d in homes)} of its 20 homes were held",
)
