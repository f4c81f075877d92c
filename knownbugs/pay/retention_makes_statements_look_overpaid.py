#!/usr/bin/env python3
"""A season's statement is issued. Retention is 30 days, and 45 days pass. No account is ever corrected.
Expected: `account` shows what the statement paid, and no other figure that it "would be" now. With --control the record is kept for ever."""

from _pay import *

c = Servers()
f = Town(c)
programme(c, days=1)
accounts(c, [(h, "A-" + h) for h in f.home])
if not CONTROL:
    code, text = c.cli("settings", "--retention-days", "30", "--yes")
    need(code == 0, text)
start, end = event(c, 20)
settle(c, f, end)
statement = issue(c, MIDNIGHT + DAY)
need(Decimal(statement["amount"]) > 0, "something is paid")
for days in (45, 54, 63):
    f.skip(MIDNIGHT + days * DAY)
    f.weather(f.outdoor)
    limit = time.time() + 12
    while c.api("GET", "/v1/events/1")[0] != 404 and time.time() < limit:
        time.sleep(0.5)
    if CONTROL or c.api("GET", "/v1/events/1")[0] == 404:
        break
else:
    need(False, "retention drops the event")
payments = [p for h in f.home for p in c.get("/v1/accounts/A-" + h)["payments"]]
wrong = [p for p in payments if p.get("corrected", p["amount"]) != p["amount"]]
say(c.cli("account", "A-h1")[1])
verdict(
    wrong,
    f"{len(wrong)} of {len(payments)} accounts are said to have been overpaid, by {sum(Decimal(p['amount']) - Decimal(p['corrected']) for p in wrong)} USD of {statement['amount']}",
)
