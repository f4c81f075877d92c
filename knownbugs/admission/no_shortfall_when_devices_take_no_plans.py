"""The devices report, but no message reaches them, so none takes its plan. Expected: by 15 minutes into the cut the event has a
shortfall (C13: devices_unavailable covers homes that are "not taking their plans"). --control: messages reach them."""

from _adm import *

c = Cluster(speed=40)
f = Fleet(c)
c.wait(4)


def deaf(d):
    try:
        while d.sock.recv(65536):
            pass
    except OSError:
        pass


if not CONTROL:
    f.read = deaf
start = c.soon(12)
e = c.call(start, 60, 0.8)
c.until(start + 16 * 60)
st = status(c, 1)
got = report(c, 1)["mean_kw"]
say(st["homes"], "booked_kw", st["booked_kw"], "shortfall", st["event"].get("shortfall"), "alarms", c.alarms())
verdict(
    not st["event"].get("shortfall") and got < 0.5 * st["event"]["expected_kw"],
    f"{st['event']['expected_kw']:.0f} kW are said to be expected, and the report shows {got:.0f}",
)
