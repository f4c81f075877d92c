#!/usr/bin/env python3
"""Four homes will change hands in ten days, which an import says with account_from. An event is called for today.
Expected: its notices name the accounts that have the homes today, and `account` finds the homes by those; or the import is refused. With --control there is no such import."""

from _pay import *

c = Servers()
f = Town(c)
programme(c)
accounts(c, [(h, "NOW-" + h) for h in f.home])
sold = list(f.home)[:4]
r = Receiver(c)
if not CONTROL:
    code, answer = accounts(c, [(h, "LATER-" + h, iso(MIDNIGHT + 10 * DAY)[:10]) for h in sold], "home_id,account_number,account_from", query="")
    if code != 200:
        verdict(False, f"the import is refused: {answer}")
event(c, 60)
need(r.wait(lambda: all(r.of(h) for h in sold)), "the booking is posted")
told = [r.of(h)[0]["homes"][h] for h in sold]
wrong = [a for a in told if not a.startswith("NOW-")]
lost = [h for h in sold if h not in c.get("/v1/accounts/NOW-" + h)["homes"]]
verdict(wrong or lost, f"today's event was told to {told}; {len(lost)} of 4 present accounts are shown with no home")
