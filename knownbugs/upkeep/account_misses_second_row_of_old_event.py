#!/usr/bin/env python3
"""On release 1bad0f5, a home is moved to another feeder during a cut, and the event becomes final. The cluster is upgraded, a programme is set, and a statement is issued.
Expected: the account's page shows for that event what the statement paid, and no correction, since no account has changed. With --control the home is not moved."""

from _upkeep import *

c = founded_by("1bad0f5", servers=1, shards=2, speed=60)
f = Devices(c, feeders=2, per_feeder=2, homes=10, kva=75)
c.wait(3)
start = c.soon(6)
need(c.call(start, 30, 1)["decision"] != "refused", "the call is admitted")
c.until(start + 600)
moved = [d.home for d in f.on("f0") if all(d.cap(start // 60 + m) == 0 for m in range(30))][:4]
need(moved, "some homes are held")
for h in [] if CONTROL else moved:
    c.ok("PUT", f"/v1/homes/{h}/transformer", dict(transformer="t3"))
c.until(start + 36 * 60)
skip(c, start + 14 * 3600, f)
need(eventually(lambda: (a := c.api("GET", "/v1/events/1/settlement"))[0] == 200 and a[1] and all(r["final"] for r in a[1]), 40), "the settlement is final")
c.wait(4)
skip(c, start + 40 * 3600, f, NEW)
finish_upgrade(c)
programme(c)
need(c.upload("fleet?confirm=true", homes="home_id,account_number\n" + "".join(f"{h},A-{h}\n" for h in f.home))[0] == 200, "accounts are imported")
need(eventually(lambda: c.cli("statement", "issue", "winter", "--until", "2027-01-20", "--yes")[0] == 0, 40, 1), "a statement is issued")
wrong = []
for h in f.home:
    a = get(c, f"/v1/accounts/A-{h}")
    paid, shown = a["payments"][0], sum(float(e["amount"]) for e in a["events"])
    corrected = [v for k, v in paid.items() if k.startswith("corrected")]
    if corrected or abs(shown - float(paid["amount"])) > 0.001:
        wrong.append(f"{h} was paid {paid['amount']}, is shown {shown:.2f}, corrected to {corrected}")
        text = c.cli("account", f"A-{h}")[1]
if wrong:
    say(text)
verdict(wrong, f"{len(wrong)} of {len(f.home)} accounts disagree with their statement: {wrong}")
