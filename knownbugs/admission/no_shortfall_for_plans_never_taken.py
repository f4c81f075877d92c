"""Every device loses its link seconds before a call for 90 minutes later, so no plan arrives. Expected: within 25 minutes the event
has a shortfall and event_short (C13), and a second call is promised nothing on these homes (L9).
--control: the homes are all medically excluded just after the call instead, which is as complete a loss."""

from _adm import *

c = Cluster(speed=40)
f = Fleet(c)
c.wait(4)
if not CONTROL:
    offline(f.devs)
    while any(d.sock for d in f.devs):
        time.sleep(0.01)
start = c.soon(90)
e = c.call(start, 60, 0.5)
say(e["decision"], e["admitted_kw"])
if e["decision"] == "refused":
    verdict(False, "refused")
if CONTROL:
    medical(c, f.devs)
c.wait(25)
st = status(c, 1)
more = c.call(start, 60, 0.5)
say(
    "after 25 minutes:",
    st["homes"],
    "expected_kw",
    st["event"]["expected_kw"],
    "booked_kw",
    st["booked_kw"],
    "shortfall",
    st["event"].get("shortfall"),
    c.alarms(),
)
say("a second call:", more["decision"], more["admitted_kw"])
verdict(
    not st["event"].get("shortfall") or more["admitted_kw"] > 1,
    f"{st['event']['expected_kw']:.0f} kW are expected of homes of which {st['homes']['armed']} are armed and {st['homes']['silent']} silent",
)
