#!/usr/bin/env python3
"""A setpoint that is raised for an event lifts no baseline. Every second resident turns the thermostat from 21 to 23 C after the plan has come, three minutes before the cut.
Expected: their baselines are like their neighbours'. With --control they do it two minutes into the cut."""

from _books import *

c = Servers()
f = Town(c, per_feeder=4, kva=100)
start, end = event(c, 20, notice=6)
raised = f.cut(start, 20)[::2]
need(len(raised) > 20, "most homes have plans")
c.until(start + (120 if CONTROL else -180))
for d in raised:
    d.setpoint, d.temp = 23, d.temp - 2  # the rig's temperature is counted from a setpoint of 21
c.until(end + 180)
rows = c.rows()
theirs = [rows.pop(d.home) for d in raised]
mean = lambda rs: sum(r["baseline_kwh"] for r in rs) / len(rs)
others = list(rows.values())
verdict(mean(theirs) > 1.25 * mean(others), f"their baseline is {mean(theirs):.2f} kWh, and the others have {mean(others):.2f}")
