#!/usr/bin/env python3
"""The homes file has been through a spreadsheet, which dropped the leading zeros of 4 account numbers in 20.
Expected: as for a damaged id, nothing changes unless someone confirms it. With --control the file is whole."""

from _public import *

c = Cluster(servers=1, shards=1)
accounts = [f"{48215 + i:07}" if i < 4 else str(7730400 + i) for i in range(20)]
homes = lambda numbers: table("home_id,transformer_id,medical,account_number", ((f"h{i}", "t0", "no", n) for i, n in enumerate(numbers)))
answer = c.upload("fleet", transformers="transformer_id,feeder,kva\nt0,f0,100", homes=homes(accounts))
assert answer[0] == 200, answer
code, answer = c.upload("fleet", homes=homes(accounts if CONTROL else map(int, accounts)))
assert 200 <= code < 500, answer
moved = {was: now for i, was in enumerate(accounts) if (now := c.ok("GET", f"/v1/homes/h{i}").get("account")) != was}
verdict(moved, f"the import gave {code}; accounts whose pay now goes to another: {moved}")
