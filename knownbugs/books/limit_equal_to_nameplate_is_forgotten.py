#!/usr/bin/env python3
"""A blank limit_kw keeps its value. A transformer is imported with kva 50, power_factor 1 and limit_kw 50. A later file with no limit_kw gives kva 100.
Expected: the limit stays 50 kW, or the import is refused. With --control the first limit_kw is 49."""

from _books import *

c = office()
limit = 49 if CONTROL else 50
c.load(transformers=f"transformer_id,feeder,kva,power_factor,limit_kw\nt5,oak,50,1,{limit}")
code, body = c.upload("fleet", transformers="transformer_id,kva\nt5,100")
say(code, body)
time.sleep(1.2)
verdict(c.limit("t5") != limit, f"the imported limit_kw of {limit} is now {c.limit('t5')}")
