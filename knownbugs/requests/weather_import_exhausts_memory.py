#!/usr/bin/env python3
"""An operator (not an admin) sends a dry run of a 63 MB weather file, whose zone column has a different value in each row. The limit for an import is 1 GiB.
The server has 1 GiB, and is killed past that.
Expected: an answer or a refusal, and the server alive. The control sends 20,000 rows."""

from rig import *
from _requests import *

c = Cluster(servers=1, speed=1)
enrol(c)
c.token = add(c, "weather", "operator")
cap = Cap(c)
rows = "zone,time,temp_c\n" + "".join(f"z{i},2027-01-18T15:00:00Z,1\n" for i in range(20000 if CONTROL else 2000000))
code = c.upload("weather?dry_run=true", weather=rows, timeout=100)[0]
say(f"{len(rows) / 1e6:.0f} MB: HTTP {code}; most memory {cap.peak} MiB; killed: {bool(cap.killed)}")
sys.exit(bool(cap.killed))
