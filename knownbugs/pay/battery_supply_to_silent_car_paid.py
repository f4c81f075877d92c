#!/usr/bin/env python3
"""Eight homes have a car, and a battery that covers whatever the home draws, as a week of history shows. The cars are plugged in as a cut of 90 minutes begins. Their chargers are offline from 5 minutes in until 10 after it.
Expected: once they are back, those homes are paid within a fifth of what they gave against twins. With --control the chargers stay online."""

from _appliances import *

c = Servers(speed=120)
f = Electric(c, per_feeder=1, kva=150)
programme(c)
start = START + 2400
end = start + 5400
cars = [Appliance(h, "t0", "car", [(start + 60, 15, MIDNIGHT + 31 * HOUR)]) for h in list(f.home)[:8]]
owners = {d.home for d in cars}
f.fit(cars + [Battery(f.home[d.home], d) for d in cars])
accounts(c, [(h, "OWNERS") for h in owners])
c.until(start - 480)
need(c.call(start, 90, 5)["decision"] != "refused", "the call is admitted")
c.until(start + 300)
for d in cars:
    d.offline = not CONTROL
c.until(end + 600)
for d in cars:
    d.offline = False
c.wait(20)
gave = 1.5 * f.cut_kw(start, end, [d for d in f.devs if d.home in owners])
need(gave > 20, "the cars are held")
settle(c, f, end)
paid = issued(c, issue(c, MIDNIGHT + DAY)["id"])["OWNERS"]["paid_kwh"]
verdict(
    abs(paid - gave) > gave / 5,
    f"the eight homes gave {gave:.1f} kWh, and the statement pays them for {paid:.1f}; {sum(bool(r.get('unconfirmed')) for r in c.rows().values())} rows are marked unconfirmed",
)
