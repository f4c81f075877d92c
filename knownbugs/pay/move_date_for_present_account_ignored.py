#!/usr/bin/env python3
"""Four homes change hands before an event. The nightly file gives their new numbers only after it, with no date. The analyst then imports the same numbers with account_from, the day of the move.
Expected: the new accounts are paid for the event, or that import is refused. With --control the nightly file is left out."""

from _pay import *

c = Servers()
f = Town(c)
programme(c)
accounts(c, [(h, "OLD-" + h) for h in f.home])
start, end = event(c, 20)
sold = [d.home for d in f.cut(start, 20)[:4]]
settle(c, f, end)
earned = sum(amount(draft(c), "OLD-" + h) for h in sold)
need(earned > 0, "the homes earn something")
if not CONTROL:
    need(accounts(c, [(h, "NEW-" + h) for h in sold], query="")[0] == 200, "the nightly file is taken")
code, answer = accounts(c, [(h, "NEW-" + h, iso(MIDNIGHT)[:10]) for h in sold], "home_id,account_number,account_from", query="")
if code != 200:
    verdict(False, f"the import is refused: {answer}")
lines = issued(c, issue(c, MIDNIGHT + DAY)["id"])
old, new = (sum(amount(lines, who + h) for h in sold) for who in ("OLD-", "NEW-"))
verdict(
    new != earned,
    f"the import answered {answer['homes']}; of {earned} USD earned after the move, the statement pays {old} to those who had left and {new} to those who lived there",
)
