#!/usr/bin/env python3
"""A row with more cells than the header must be refused with its line.
The header is home_id,transformer_id,medical,notes. One new medical home's row has a stray comma before `yes`, and an empty last cell: five cells.
Expected: refused, or the home is medical. With --control the stray comma is left out."""

from _books import *

c = office()
code, body = c.upload("fleet", homes="home_id,transformer_id,medical,notes\nh20,t0,no,\n" + ("h21,t0,yes,\n" if CONTROL else "h21,t0,,yes,\n"))
home = c.listed("homes", "home_id").get("h21")
say(code, body, home)
verdict(code == 200 and not home["medical"], f"the import gave {code}, and h21 is {home and 'medical: ' + str(home['medical'])}")
