"""A fleet is enrolled with no history, on a day of +10 C, and called three minutes after its devices first report. Expected: the
true cut is about what is admitted, or the call is scaled down to what is sure (B4). --control: a week of history is imported."""

from _adm import *

c = Cluster(speed=60)
f = Fleet(c, outdoor=10.0, history=CONTROL)
c.wait(3)
start = c.soon(10)
e = c.call(start, 30, 1.5)
say(e["decision"], e.get("reason", ""))
c.until(start + 1830)
true = f.cut_kw(start, start + 1800)
say("shortfall", status(c, 1)["event"].get("shortfall"))
verdict(
    e["admitted_kw"] > 1.25 * max(true, normal_kw(f)),
    f"{e['admitted_kw']:.0f} kW admitted and {true:.0f} cut; all heat pumps together draw {normal_kw(f):.0f} on average",
)
