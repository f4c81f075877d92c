#!/usr/bin/env python3
"""A limit over twice the nameplate needs confirming. A 50 kVA transformer has limit_kw 40, and an operator sets 90 for a cold night. An import then gives it kva 25, with the same limit_kw.
Expected: 428, or a limit of at most 40 kW. With --control the import has limit_kw 39."""

from _books import *

c = office()
c.load(transformers="transformer_id,limit_kw\nt0,40")
c.ok("POST", "/v1/transformers/t0/derate", dict(request_id=rid(), limit_kw=90))
code, body = c.upload("fleet", transformers=f"transformer_id,kva,limit_kw\nt0,25,{39 if CONTROL else 40}")
say(code, body)
time.sleep(1.2)
verdict(code == 200 and c.limit("t0") > 49, f"the import gave {code}, and the limit in force is {c.limit('t0')} kW on a nameplate of 24.5")
