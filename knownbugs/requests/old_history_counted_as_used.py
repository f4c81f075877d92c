#!/usr/bin/env python3
"""Sixty days of hourly meter history are imported, which is within the 62 allowed. The first 30 days are impossible (in watts).
Expected: they are not counted as used, and the answer says why. The fault: the answer counts them as used, and names nothing.
The control imports the last 28 days, of which the first 5 are impossible."""

from rig import *
from _requests import *

c = Cluster(servers=1, speed=1)
enrol(c, 1, 20)
c.go()
r = random.Random(1)
days, bad = (28, 5) if CONTROL else (60, 30)
rows = [f"t0,{iso(START + (h + 1 - 24 * days) * 3600)},{r.uniform(25, 35) * (1000 if h < 24 * bad else 1):.2f}" for h in range(24 * days)]
code, a = c.upload("history", meter_history="transformer_id,interval_end,load_kw\n" + "\n".join(rows))
assert code == 200, a
say(f"{len(rows)} rows, {24 * bad} of them impossible: {a['readings']} counted as used; unused:", [(u["reason"], u["readings"]) for u in a.get("unused", [])])
sys.exit(a["readings"] > len(rows) - 24 * bad)
