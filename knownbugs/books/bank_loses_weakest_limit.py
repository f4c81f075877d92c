#!/usr/bin/env python3
"""A bank is rated by its weakest unit. Of three 25 kVA phases, A has limit_kw 10, and B and C have `none`.
Expected: the bank's limit is at most 30 kW, or the file is refused. With --control B and C have limit_kw 24.5, which is what `none` stands for."""

from _books import *

c = office()
rest = "24.5" if CONTROL else "none"
code, body = c.upload("fleet", transformers=f"transformer_id,feeder,kva,limit_kw,phase\nbank,oak,25,10,A\nbank,oak,25,{rest},B\nbank,oak,25,{rest},C\n")
say(code, body)
limit = c.limit("bank") if code == 200 else 0
verdict(limit > 30.1, f"the bank may carry {limit} kW")
