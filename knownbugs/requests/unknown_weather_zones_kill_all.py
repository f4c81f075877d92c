#!/usr/bin/env python3
"""An operator's weather feed names new zones in each batch, none of which has a transformer: up to 30 batches of 100,000, each within the limits on callers.
They go to one server. Each of three has 1 GiB, and is killed past that.
Expected: refusals, or zones that are not kept, and every server alive. The control repeats the same zones."""

from rig import *
from _requests import *

c = Cluster(speed=1)
enrol(c)
c.go()
token = add(c, "weather", "operator")
cap = Cap(c)
codes = []
began = time.time()
while len(codes) < 30 and not cap.killed and time.time() < began + 90:
    k = 0 if CONTROL else len(codes)
    points = [dict(at=iso(START + 86400), outdoor_c=1)]
    codes.append(c.api("POST", "/v1/feeds/weather", [dict(zone=f"station-{k}-{i}", points=points) for i in range(100000)], token=token)[0])
time.sleep(2)
say(f"{len(codes)} batches, HTTP {set(codes)}; killed: {cap.killed}; MiB now", {n: c.mem(n, "VmRSS") for n in c.names})
sys.exit(bool(cap.killed))
