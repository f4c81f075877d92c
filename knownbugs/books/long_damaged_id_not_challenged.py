#!/usr/bin/env python3
"""An import that adds an id like a damaged copy of an enrolled one needs confirming. Two homes have 18-digit ids that begin with a zero and differ in the last digit.
A medical list names the first without its leading zero. Expected: 428. With --control the neighbour's id differs within the first 15 digits."""

from _books import *

c = office()
real = "087654321098765431"
c.load("?confirm=true", homes=f"home_id,transformer_id,medical\n{real},t0,no\n{'087654399998765432' if CONTROL else '087654321098765432'},t0,no")
code, body = c.upload("fleet", homes=f"home_id,transformer_id,medical\n{real[1:]},t0,yes")
say(code, body)
homes = c.listed("homes", "home_id")
verdict(
    code == 200 and not homes[real]["medical"],
    f"the import gave {code}; a second home was added: {real[1:] in homes}; the real one is medical: {homes[real]['medical']}",
)
