#!/usr/bin/env python3
"""'transformer derate t0 --pct 4 --yes' is challenged and confirmed. The answer is lost, and the command prints the flags that repeat it. It is repeated with them.
Expected: the first answer. The control derates to 50%, which is not challenged."""

import re
from rig import *
from _requests import *

c = Cluster(servers=1, speed=1)
enrol(c)
c.go()
proxy = Proxy(c, rule=lambda method, path: "lose" if CONTROL or "confirm=true" in path else "pass")
args = ["transformer", "derate", "t0", "--pct", "50" if CONTROL else "4", "--yes"]
flags = re.search(r"Repeat it with (.*)", c.cli(*args, "--server", proxy.url)[1])[1].split()
code, out = c.cli(*args, *flags)
say(*flags, "->", code, out)
sys.exit(code != 0)
