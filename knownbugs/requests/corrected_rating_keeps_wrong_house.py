"""Heat pumps of 3 kW are enrolled as 1.2 kW, and a week is imported. The rating is corrected, and the week is imported again.
The forecast must come to the true 201 kW. --control corrects the rating before the first import."""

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
rate = lambda kw: send("fleet?confirm=true", devices=f.csv["devices"].replace("heat_pump,3", f"heat_pump,{kw}"))
rate(1.2)
if CONTROL:
    rate(3)
send("history", **c.week)
rate(3)
say("the second import got", send("history", **c.week))
firm, load = offer()
say(f"after it: firm {firm:.1f} kW, forecast {load:.0f} kW; the true history gives about 20 and 201")
sys.exit(int(abs(load - 201) > 15))
