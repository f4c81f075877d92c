"""Meters that read 2.5 times the true load come with one vendor's half of the devices, and the other's file follows.
All five must be set aside. --control sends the meters with all devices."""

from _requests import *


class Keeping(Cluster):
    """Keeps the week of history that the rig makes, in place of importing it."""

    def upload(s, what, **tables):
        if what == "history" and not hasattr(s, "week"):
            s.week = tables
            return 200, None
        return Cluster.upload(s, what, **tables)


def devices(wanted, factor=lambda place: 1):
    """The week's rows that are wanted, by a device's place among its transformer's 20 and by the hour of the week."""
    head, *rows = c.week["device_history"].split("\n")
    cells = [(i // 168 % 20, i % 168, r.split(",")) for i, r in enumerate(rows)]
    return "\n".join([head] + [f"{x[0]},{x[1]},{float(x[2]) * factor(place):.3f},{x[3]}" for place, hour, x in cells if wanted(place, hour)])


def send(what, **tables):
    a = c.upload(what, **tables)
    assert a[0] == 200, a
    time.sleep(2)
    return a[1]


def offer():
    o = c.ok("POST", "/v1/previews", dict(start=iso(START + 900), durations_min=[120]))["offers"][0]
    return o["firm_kw"], o["load"][0]["baseline_kw"]


c = Keeping(servers=1, shards=1, speed=1)
f = Fleet(c, feeders=1, per_feeder=5)
reporting = lambda: c.ok("GET", "/v1/status")["reporting"] == len(f.devs)
assert eventually(reporting, 60, 1)
meters, every = c.week["meter_history"], lambda place, hour: True
head, *rows = meters.split("\n")
meters = "\n".join([head] + [f"{t},{end},{2.5 * float(load):.3f}" for t, end, load in (r.split(",") for r in rows)])
send("history", meter_history=meters, device_history=devices(lambda place, hour: CONTROL or place < 10))
send("history", device_history=devices(lambda place, hour: place >= 10))
doubted = [s["id"] for s in c.ok("GET", "/v1/quality")["sources"] or []]
say(f"set aside: {doubted}; firm %.1f kW, forecast %.0f kW, where 201 is true" % offer())
sys.exit(int(len(doubted) < 4))
