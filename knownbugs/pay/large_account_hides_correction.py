#!/usr/bin/env python3
"""A landlord's account has 24 homes, and a statement pays it. Six of them are then corrected to another account, from the season's start.
Expected: `account` shows the landlord what the statement paid and what it would pay now. With --control the landlord has 20 homes."""

from _pay import *

c = Servers()
f = Town(c)
programme(c)
homes = list(f.home)[: 20 if CONTROL else 24]
accounts(c, [(h, "LANDLORD") for h in homes])
start, end = event(c, 20)
settle(c, f, end)
issue(c, MIDNIGHT + DAY)
need(accounts(c, [(h, "OTHER", iso(MIDNIGHT)[:10]) for h in homes[:6]], "home_id,account_number,account_from")[0] == 200, "the correction is taken")
paid, other = (c.get("/v1/accounts/" + a)["payments"][0] for a in ("LANDLORD", "OTHER"))
owed = amount(draft(c), "LANDLORD")
need(owed != Decimal(paid["amount"]), "the correction moves some pay")
verdict(
    Decimal(paid.get("corrected", paid["amount"])) != owed,
    f"the landlord was paid {paid['amount']} and is owed {owed}, and its page gives the correction as {paid.get('corrected')}; the other account is shown as owed {other.get('corrected')}",
)
