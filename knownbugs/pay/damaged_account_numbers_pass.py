#!/usr/bin/env python3
"""The list of homes is saved by a spreadsheet, which takes the leading zeros off six accounts' numbers, and is imported again. Then there is an event.
Expected: the import needs confirming, as for any id that looks like a damaged copy, so the real accounts are paid. With --control the numbers keep their zeros."""

from _pay import *

c = Servers()
f = Town(c)
programme(c)
number = {h: f"{48215 + i if i < 6 else 7730412 + i:07}" for i, h in enumerate(f.home)}
accounts(c, number.items())
code, answer = accounts(c, [(h, n if CONTROL else n.lstrip("0")) for h, n in number.items()], query="")
start, end = event(c, 20)
settle(c, f, end)
lines = issued(c, issue(c, MIDNIGHT + DAY)["id"])
false = sorted(set(lines) - set(number.values()))
verdict(
    false,
    f"the import got {code}; the statement pays {sum(amount(lines, a) for a in false)} USD to {false}, and has no row for {len(set(number.values()) - set(lines))} real accounts",
)
