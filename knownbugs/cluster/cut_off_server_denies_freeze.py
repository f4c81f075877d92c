#!/usr/bin/env python3
"""Server a is cut off, and a freeze is confirmed through b. Then a is asked for the status, over HTTP and by `rebound status`.
The same is done for an unfreeze. Expected: a refusal, an answer that leaves the freeze out, or the confirmed value.
--control leaves the links whole."""

from _links import *

c = Cluster(shards=2)
c.go()
wrong = []
for frozen in (True, False):
    if not CONTROL:
        c.block("a", ["b", "c"])
        c.block("b", ["a"])
        c.block("c", ["a"])
    need(within(30, lambda: freeze(c, "b", "bad data", frozen)[0] in (200, 204)), "the freeze")
    time.sleep(3)
    code, status = c.api("GET", "/v1/status", on="a")
    said = status.get("freeze") if code == 200 else None
    say(f"confirmed frozen={frozen}; a answers", code, said)
    if said and said.get("frozen") not in (None, frozen) and not any("unknown" in k or "stale" in k for k in said):
        wrong.append(f"HTTP says frozen={not frozen}")
    code, text = c.cli("status")
    line = [l for l in text.splitlines() if "frozen" in l.lower() or "freeze" in l.lower()]
    say("rebound status exits", code, line)
    if code == 0 and (not line if frozen else line and "bad data" in line[0]):
        wrong.append("the command line " + ("shows no freeze" if frozen else "shows the old freeze"))
    for n in "abc":
        c.block(n, [])
    c.ready()
    need(within(20, lambda: c.ok("GET", "/v1/status", on="a")["freeze"]["frozen"] == frozen), "a catching up")
verdict(wrong, "; ".join(wrong) or "no answer contradicts a confirmed freeze")
