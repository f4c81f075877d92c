#!/usr/bin/env python3
"""`NULL` is a blank cell, and two rows with one id are refused. A 50 kVA transformer is listed twice, once with phase A and once with phase NULL.
Expected: refused, or a limit of 49 kW. With --control the second row's phase is an empty cell."""

from _books import *

c = office()
code, body = c.upload("fleet", transformers="transformer_id,feeder,kva,phase\nt0,oak,50,A\nt0,oak,50," + ("" if CONTROL else "NULL"))
say(code, body)
time.sleep(1.2)
verdict(c.limit("t0") > 49.1, f"the 50 kVA transformer may carry {c.limit('t0')} kW")
