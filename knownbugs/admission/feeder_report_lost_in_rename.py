"""A feeder is renamed halfway through a cut. Expected: the report for that feeder, under its new name, has the whole cut, as the
settlement for that feeder has (M6, M14). --control: no rename."""

from _adm import *

c = Cluster(speed=60)
f = Fleet(c)
c.wait(4)
start = c.soon(6)
c.call(start, 30, 0.8)
c.until(start + 900)
name = "f0"
if not CONTROL:
    name = "oak"
    rename(c, f, [f"t{i}" for i in range(5)], name)
c.until(start + 1800 + 180)
r, whole = report(c, 1, "?feeder=" + name), report(c, 1)
total = c.ok("GET", "/v1/events/1/settlement/total")
settled = next(x["settled_kwh"] for x in total["feeders"] if x["feeder"] == name)
say("parts of the whole report", whole["parts"])
say("under the old name", str(c.api("GET", "/v1/events/1/reduction?feeder=f0"))[:200])
say(
    f"feeder {name}: homes {r['homes']}, cut_kwh {r['cut_kwh']:.1f}, firm_kw {r['firm_kw']:.1f}; settled {settled:.1f} kWh; true {f.cut_kw(start, start + 1800, f.on('f0')) / 2:.1f} kWh"
)
verdict(
    r["cut_kwh"] < 0.75 * settled or r["homes"] != 100,
    f"the feeder's report has {r['cut_kwh']:.0f} kWh and {r['homes']} homes; its settlement {settled:.0f} kWh",
)
