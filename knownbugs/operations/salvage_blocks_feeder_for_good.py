#!/usr/bin/env python3
"""The link from control's leader to one follower fails, an event is called in the next moment, and the other two disks are lost before it is decided.
The follower's disk, which has the shard's reservation but not the call, is salvaged and restored. Expected: once the devices have reported, a new call is admitted.
The control leaves the link whole. A slow sync on control's leader widens the moment, and it tries up to three times."""

from _ops import *

c = Cluster(shards=1, speed=30)
f = Returning(c, feeders=1, per_feeder=2, homes=10)
c.wait(4)
for n, wait in enumerate((0.33, 0.28, 0.38)[: 1 if CONTROL else 3]):
    control, owner, third = three_roles(c)
    c.wait(1)
    c.ok("POST", "/v1/simulation/faults", {"fsync_ms": 220}, on=control)
    if not CONTROL:
        c.block(control, [third])
    threading.Thread(
        target=lambda: c.api("POST", "/v1/events", dict(request_id=rid(), start=iso(c.soon(60)), duration_min=30, ask_kw_per_home=1), on=control), daemon=True
    ).start()
    time.sleep(wait)
    kill_all(c)
    restore(c, salvage(c, third, f"s{n}")[0])
    assert eventually(lambda: "restore_pending" not in c.alarms(), 30)
    c.wait(3)
    say(
        "restored; events",
        [(e["id"], e["decision"]) for e in c.ok("GET", "/v1/events") or []],
        "alarms",
        c.alarms(),
        c.ok("GET", "/v1/status")["health"]["state"],
    )
    answers = []
    for _ in range(2):
        began = time.time()
        e = c.call(c.soon(120), 30, 1)
        answers.append(e["admitted_kw"])
        say(f"a new call is {e['decision']} after {time.time() - began:.0f} s, with {e['admitted_kw']} kW.", e.get("reason", ""))
        if e["admitted_kw"]:
            change(c, e["id"], cancel=True)
            break
    if not any(answers):
        sys.exit(1)
