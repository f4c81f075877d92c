"""A feeder with a week of history, and a meter that is set aside, is renamed. Five minutes later its shard's owner is killed.
Expected: the new owner has what was learned from the history (I19). --control: no rename."""

from _adm import *

c = Cluster(shards=1, speed=30)
f = Fleet(c, feeders=1, per_feeder=10, outdoor=2.0, kva=75)
f.meter = lambda r: dict(r, load_kw=r["load_kw"] * 1000) if r["transformer"] == "t0" else r


def look(on=None):
    q = c.ok("GET", "/v1/quality", on=on)
    kw = c.ok("POST", "/v1/previews", dict(start=iso(c.soon(10)), durations_min=[30]), on=on)["offers"][0]["firm_kw"]
    return next((k["trusted"] for k in q["kinds"] if k["kind"] == "history"), 0), round(kw)


c.until(START + 13 * 60)  # the old name's models are saved in minute 16, and the new name's not before minute 21
if not CONTROL:
    rename(c, f, list(f.by_t), "oak", 75)
c.until(START + 18 * 60)
before = look()
owner = list(c.layout()[1].values())[0]
other = next(n for n in c.names if n != owner)
f.gateways.remove(owner)
f.meter_on = other
c.kill(owner)
time.sleep(8)
after = look(other)
say(f"(histories known, kW on offer): {before} before the failover, {after} after; the heat pumps draw {normal_kw(f):.0f} kW; alarms {c.alarms(other)}")
verdict(after[0] < before[0], f"{before[0] - after[0]} of {before[0]} transformers have lost all that was learned")
