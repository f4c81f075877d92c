#!/usr/bin/env python3
"""A programme allows one event a day, and the homes of t0 have had theirs. In the evening the other homes serve an event on the whole fleet. Then t0 gets an emergency cut, which outlasts that event.
Expected: its homes are paid for at least 85% of what they give, by their rows' own baselines. With --control the evening's event leaves t0 out of its scope."""

from _pay import *

c, f = evening_at_limit()
accounts(c, [(d.home, "T0") for d in f.by_t["t0"]])
start = c.soon(6)
need(c.call(start, 45, 1, **(dict(scope=["t1", "t2"]) if CONTROL else {}))["decision"] != "refused", "the evening's call is admitted")
c.until(start + 60)
cut = shed(c, 48)
need(cut["decision"] != "refused", "the emergency cut is admitted")
settle(c, f, int(uniso(cut["end"])))
say(c.cli("programme", "report", "winter")[1])
gave = sum(r["baseline_kwh"] - r["actual_kwh"] for r in c.rows(cut["id"]).values())
need(gave > 8, "the homes are cut")
paid = issued(c, issue(c, MIDNIGHT + DAY, **{"from": iso(start)})["id"])["T0"]["paid_kwh"]
verdict(paid < 0.85 * gave, f"the homes of t0 gave {gave:.1f} kWh in the emergency cut, and the statement pays them for {paid:.1f}")
