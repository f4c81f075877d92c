#!/usr/bin/env python3
"""One server of three stands still for 2.5 s in every 2.9, as on a host that swaps. The other two are well, and are asked for changes.
Expected: the healthy majority keeps the groups, and at least four in five changes succeed. --control stops that server for good."""

from _links import *

c = Cluster(shards=32)
c.go()
time.sleep(3)
S = leader(c)
good = [n for n in c.names if n != S]


def stall():
    while not c.stop:
        c.procs[S].send_signal(signal.SIGSTOP)
        time.sleep(999 if CONTROL else 2.5)
        c.procs[S].send_signal(signal.SIGCONT)
        time.sleep(0.4)


background(stall)
time.sleep(25)
answers = []
last = None
end = time.time() + 40
while time.time() < end:
    t = time.time()
    code, body = c.api("POST", "/v1/operators", dict(name="v" + rid()[:12], role="viewer"), on=good[len(answers) % 2], timeout=20)
    answers.append((code, round(time.time() - t, 1)))
    last = body if code != 200 else last
    time.sleep(1)
say(answers, last)
say("sick:", S, [(m["name"], m["shards"], m.get("control")) for m in members(c, good[0])], health(c, good[0]))
ok = sum(code == 200 for code, _ in answers)
verdict(ok < 0.8 * len(answers), f"{ok} of {len(answers)} changes succeeded through the two healthy servers")
