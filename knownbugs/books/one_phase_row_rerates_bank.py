#!/usr/bin/env python3
"""Rows that a file does not mention stay as they are, and a bank is rated by its smallest unit. A bank has three 25 kVA phases. A later file has only phase B, which is now 100 kVA.
Expected: the limit stays 73.5 kW, or the file is refused. With --control the file has all three rows."""

from _books import *

c = office()
head = "transformer_id,feeder,kva,phase\n"
c.load(transformers=head + "bank,oak,25,A\nbank,oak,25,B\nbank,oak,25,C")
code, body = c.upload("fleet", transformers=head + "bank,oak,100,B\n" + ("bank,oak,25,A\nbank,oak,25,C" if CONTROL else ""))
say(code, body)
time.sleep(1.2)
verdict(c.limit("bank") > 73.6, f"the bank, which has two 25 kVA units, may carry {c.limit('bank')} kW")
