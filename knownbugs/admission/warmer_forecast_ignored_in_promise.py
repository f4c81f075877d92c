"""The forecast is revised, rightly: from two hours ahead it will be +12 C and not -8. A call is then made for four hours ahead.
Expected: it is promised no more than the heat pumps will draw at +12 C, since a doubted source is used only where it errs the
safe way (B4, I15). --control: the same forecast is there from the start."""

from _adm import *


class Mild(Fleet):
    def weather(f, temp, warm=CONTROL):
        return f.c.api(
            "POST",
            "/v1/feeds/weather",
            [{"zone": "default", "points": [{"at": iso(START + h * 3600), "outdoor_c": 12 if warm and h >= 2 else -8} for h in range(-170, 72)]}],
        )


c = Cluster(speed=60)
f = Mild(c)
c.wait(35)
start = START + 4 * 3600
first = c.call(start + 7200, 30, 0.6)
say("the feed answers", f.weather(-8, True))
c.wait(14)
e = c.call(start, 60, 1)
f.outdoor = 12
most = normal_kw(f)
f.outdoor = -8
say("weather:", [(s["state"], s["reason"]) for s in doubts(c, "weather").values()])
say("the earlier event:", first["admitted_kw"], "kW admitted, shortfall", status(c, 1)["event"].get("shortfall"))
verdict(
    e["admitted_kw"] > 1.1 * most, f"{e['admitted_kw']:.0f} kW admitted for an hour in which, by the newest forecast, all heat pumps together draw {most:.0f}"
)
