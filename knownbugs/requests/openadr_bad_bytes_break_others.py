#!/usr/bin/env python3
"""One OpenADR client stores a program with a description in Latin-1. Another client then lists the programs.
Expected: 400 for the first, or a list that is still UTF-8 and so can be read as JSON. The control sends UTF-8."""

from rig import *
from _requests import *

c = Cluster(servers=1, speed=1)
enrol(c)
other = add(c, "derms", "operator")
program(c)
body = '{"programName":"hiver","programDescriptions":[{"URL":"https://example.com/cr\u00e9dit"}]}'.encode("utf-8" if CONTROL else "latin-1")
say("storing it: HTTP", c.api("POST", ADR + "/programs", body)[0])
code, listed = c.api("GET", ADR + "/programs", token=other)
say(f"another client's list: HTTP {code}, readable: {isinstance(listed, list)}")
sys.exit(not isinstance(listed, list))
