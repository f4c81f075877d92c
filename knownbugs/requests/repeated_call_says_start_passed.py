#!/usr/bin/env python3
"""The answer to 'event call --start now' is lost, and the command prints the flags that repeat it. The call was made. The operator repeats the command
with those flags once the cut has begun, and answers y.
Expected: the first answer. The control adds --yes."""

import re
from rig import *
from _requests import *

c = Cluster(servers=1, speed=10)
f = Fleet(c, feeders=1, per_feeder=2)
c.wait(1)
proxy = Proxy(c, rule=lambda method, path: "lose" if path.startswith("/v1/events") else "pass")
args = ["event", "call", "--start", "now", "--for", "1h", "--kw-per-home", "0.5"]
flags = re.search(r"Repeat it with (.*)", spawn(c, *args, "--server", proxy.url).communicate(b"y\n")[0].decode())[1].split()
assert actual(c, 1)["phase"] == "cutting"
p = spawn(c, *args, *flags, *(["--yes"] if CONTROL else []))
out = p.communicate(b"y\n")[0].decode()
say("event 1 is cutting; the repeat with", *flags, "->", p.returncode, out.splitlines()[0])
sys.exit(p.returncode != 0)
