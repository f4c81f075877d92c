"""Twenty heat pumps have plans with two episodes. Their vendor rolls their firmware back to version 1 of the protocol, so from then on they declare no ability. A third cut is then called.
Expected: "Only a device that declares Episodes gets any", so none is given the third cut while the first is under way: an override would now last through all three.
With --control they keep the ability Resumes, and lose only Episodes."""

from _peaks import *

c = Cluster(servers=1, shards=1, speed=60)
f = Grid(c, [("f0", 150, 20)])
f.until(START + 180)
call(c, START + 900, 60, 1.5)
call(c, START + 5.5 * HOUR, 60, 1.5)
f.until(START + 1200)
need(any(d.plan and d.plan["earlier"] for d in f.devs), "no device got episodes")
for d in f.devs:
    d.abilities = RESUMES * CONTROL
f.until(START + 1800)
third = call(c, START + 11 * HOUR, 60, 1.5)
need(third["decision"] != "refused", "the third cut was refused")
f.until(START + 4200)
given = sum(any(p["earlier"] and p["cut_end"] * 60 > START + 11 * HOUR for p in d.plans) for d in f.devs)
verdict(given, f"{given} of 20 devices that do not declare Episodes were sent a plan with a third")
