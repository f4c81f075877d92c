#!/usr/bin/env python3
"""The answers to 'home opt-out h1 --until DATE' and 'operator add ann --expires +12h' are lost, and each command prints the flags that repeat it.
They are repeated with those flags a few minutes later.
Expected: the first answer, which for the operator has the token. The control gives absolute times."""

import re
from rig import *
from _requests import *

c = Cluster(servers=1, speed=10)
enrol(c)
c.go()
proxy = Proxy(c, rule=lambda method, path: "pass" if method == "GET" else "lose")
commands = [
    ["home", "opt-out", "h1", "--until", "2027-02-01"] + (["--from", "2027-01-18"] if CONTROL else []),
    ["operator", "add", "ann", "--role", "operator", "--expires", "2027-04-01" if CONTROL else "+12h"],
]
running, failed = [spawn(c, *a, "--server", proxy.url) for a in commands], 0
for args, p in zip(commands, running):
    flags = re.search(r"Repeat it with (.*)", p.communicate()[0].decode())[1].split()
    code, out = c.cli(*args, *flags)
    failed += code != 0
    say(" ".join(args + flags), "->", code, out.splitlines()[0])
sys.exit(failed > 0)
