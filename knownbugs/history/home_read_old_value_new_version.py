#!/usr/bin/env python3
"""Ana gives a home an opt-out while Ben reads it. Ben sees no opt-out, and so clears the home's opt-outs with the version that
he read. Expected: either his read shows Ana's opt-out, or his edit gets 409. With --control he reads only before Ana sends."""

from _ops import *

c = Cluster(speed=1)
small(c, homes=10)
ana, ben = operator(c, "ana"), operator(c, "ben")
lost = []
ROUNDS = 60
for i in range(ROUNDS):
    path = f"/v1/homes/h{i}"
    seen = [c.ok("GET", path, token=ben)]
    done = threading.Event()

    def watch(on):
        while not done.is_set():
            code, home = c.api("GET", path, on=on, token=ben)
            if code == 200:
                seen.append(home)

    readers = [] if CONTROL else [threading.Thread(target=watch, args=(n,)) for n in c.names]
    for r in readers:
        r.start()
    time.sleep(0.02)
    c.ok("PUT", path + "/opt-out", {"from": day(0), "until": day(30)}, token=ana)
    done.set()
    for r in readers:
        r.join()
    shown = max((h for h in seen if not h.get("opt_outs")), key=lambda h: h["version"])
    code = c.api("DELETE", f"{path}/opt-out?expected_version={shown['version']}", token=ben)[0]
    if code < 300 and not c.ok("GET", path).get("opt_outs"):
        lost.append(path)
say(f"opt-outs erased by an edit whose author never saw them: {len(lost)} of {ROUNDS}")
sys.exit(bool(lost))
