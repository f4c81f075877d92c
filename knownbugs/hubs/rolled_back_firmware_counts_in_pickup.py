"""Twenty heat pumps on a protected transformer have pickup schedules. Their vendor rolls their firmware back to version 1 of the protocol, so from then on they declare no ability,
and skip the field that they do not know. Three hours later an operator asks what the feeder would draw after an outage of an hour, and that outage then comes.
Expected: "The dispatcher counts only on those that are declared", so the forecast is within the tenth that the manual allows. With --control they always had version 1."""

from _prot import *

c = Cluster(servers=1, shards=1, speed=150)
f = Grid(c, [("f0", 70, 20)], v1=float(CONTROL))
protect(c)
await_(c, f.armed, 35, "devices got no pickup schedules")
f.wait(10)
for d in f.devs:
    d.abilities = 0
rolled = c.now()
f.wait(180)
sent = sum(bool(p["pickup"]) for d in f.devs for p in d.plans if p["got"] > rolled + 600)
told = insist(c, "POST", "/v1/pickups", dict(scope=["f0"], at=iso(c.soon(60)), out_min=60))
f.cut_power()
f.wait(60)
back = int(f.restore_power() // 60)
f.wait(50)
true = max(sum(f.load["t0"][m] for m in range(q, q + 15)) / 15 for q in range(back, back + 45, 15))
verdict(
    told["taking_turns"] or told["peak_kw"] < 0.85 * true,
    f"the forecast has {told['taking_turns']} devices taking turns, a peak of {told['peak_kw']:.0f} kW and {told['over_limit']} transformers over the limit of 70; "
    f"none took turns, and the peak was {true:.0f}; {sent} plans with a schedule went to devices that declare none",
)
