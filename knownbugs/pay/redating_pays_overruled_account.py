#!/usr/bin/env python3
"""The time is set ahead by mistake and put right, which leaves it in doubt. B0 is booked to move in, an undated row replaces it with C0,
and C0's date is corrected to tomorrow.
Expected (programmes.md): only "its date is corrected", so today's event pays A0. With --control the time is never set."""

from _pay import *

c = Servers(speed=120)
f = Town(c, per_feeder=1, homes=10)
programme(c)
for args in () if CONTROL else (("--to", iso(START + 12 * HOUR)), ("--from", "a", "--force")):
    code, text = c.cli("cluster", "set-time", "--yes", *args)
    need(code == 0, text)
    c.wait(10)
for account, since in (("A0", ""), ("B0", iso(c.soon(15))), ("C0", ""), ("C0", iso(START + DAY))):
    code, answer = accounts(c, [("h0", account, since)], "home_id,account_number,account_from")
    need(code == 200, str(answer))
start, end = event(c, 30, 1.5, notice=20)
settle(c, f, end)
paid = [a for a, line in draft(c).items() if line["homes"][0] == "h0" and Decimal(line["amount"])]
need(len(paid) == 1, f"the home earns: {paid}")
verdict(paid != ["A0"], f"the event pays {paid}; A0 lived there")
