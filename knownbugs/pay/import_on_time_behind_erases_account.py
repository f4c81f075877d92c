#!/usr/bin/env python3
"""Homes pass from FIRST accounts to SECOND, with a date, and then serve an event. Next morning the time is set back by mistake, THIRD accounts are
imported with no date, and the time is put right.
Expected (time.md): the change is dated again by timers, and the event is still paid to SECOND. With --control the import follows the correction."""

from _pay import *

c = Servers(speed=300)
f = Town(c, per_feeder=1, homes=10)
programme(c)
accounts(c, [(h, "FIRST-" + h) for h in f.home])
c.wait(65)
answer = accounts(c, [(h, "SECOND-" + h, iso(START + HOUR)) for h in f.home], "home_id,account_number,account_from")
need(answer[0] == 200, str(answer))
start, end = event(c, 30, notice=30)
c.until(end + 12 * HOUR + 600)
closed(c)


def owed() -> dict[str, float]:
    return {who: round(sum(float(x["amount"]) for a, x in draft(c).items() if a.startswith(who)), 2) for who in ("FIRST", "SECOND", "THIRD")}


before = owed()
need(before["SECOND"] > 0, "pay")
for back in (c.now() - START - 300, 0):
    code, text = c.cli("cluster", "set-time", "--yes", *(("--to", iso(int(c.now() - back))) if back else ("--from", "a", "--force")))
    need(code == 0, text)
    c.wait(15)
    if bool(back) != CONTROL:
        answer = accounts(c, [(h, "THIRD-" + h) for h in f.home], query="")
        say("unconfirmed, the import gets", answer[0])
        need(answer[0] == 200 or accounts(c, [(h, "THIRD-" + h) for h in f.home])[0] == 200, "the import")
    c.wait(15)
c.wait(90)
verdict(owed() != before, f"the accounts were owed {before}, and now {owed()}")
