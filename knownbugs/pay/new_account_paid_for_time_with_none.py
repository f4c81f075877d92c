#!/usr/bin/env python3
"""Four homes lose their accounts with `none`, and then serve an event. On the next day they get new numbers, with that day as account_from.
Expected: the new accounts earn nothing from before account_from, and the event stays in the homes' own rows. With --control the homes have a landlord's account in place of `none`."""

from _pay import *

c = Servers()
f = Town(c)
programme(c)
accounts(c, [(h, "OLD-" + h) for h in f.home])
start, end = event(c, 20)
empty = [d.home for d in f.cut(start, 20)[:4]]
need(
    accounts(c, [(h, "LANDLORD" if CONTROL else "none", iso(START)) for h in empty], "home_id,account_number,account_from", query="")[0] == 200,
    "the old accounts end",
)
settle(c, f, end)
need(sum(c.rows()[h]["reduction_kwh"] for h in empty) > 0.2, "the homes earn something")
need(
    accounts(c, [(h, "NEW-" + h, iso(MIDNIGHT + DAY)[:10]) for h in empty], "home_id,account_number,account_from", query="")[0] == 200,
    "the new accounts are taken",
)
lines = issued(c, issue(c, MIDNIGHT + DAY)["id"])
paid = sum(amount(lines, "NEW-" + h) for h in empty)
verdict(paid, f"accounts that begin on {iso(MIDNIGHT + DAY)[:10]} are paid {paid} USD by the statement that ends then")
