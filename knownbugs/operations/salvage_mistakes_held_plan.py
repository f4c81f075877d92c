#!/usr/bin/env python3
"""A shard's owner is cut off just as it books the plans of an extension, so they are never committed. The event is cancelled, and the next owner books other plans under
the same versions. Then the other two disks are lost, and the first server's is salvaged and restored. Expected: the ledger does not take its own plans for those that the devices hold.
The control salvages one of the others. Slow syncs on the followers widen the moment, and it tries up to three times."""

from _ops import *


def attempt():
    c = Cluster(shards=1, speed=30)
    f = Returning(c, feeders=1, per_feeder=1, homes=20, kva=100)
    c.wait(3)
    start = c.soon(3)
    c.call(start, 60, 0.7)
    c.until(start + 60)
    control, owner, third = three_roles(c)
    c.wait(2)

    def slow(ms):
        for n in (control, third):
            c.ok("POST", "/v1/simulation/faults", {"fsync_ms": ms}, on=n)

    slow(400)
    before, take = {d.id: d.held for d in f.devs}, f.take
    f.take = lambda d, plan, recorded: d.held == before[d.id] and take(d, plan, recorded)  # their links lose any plan after the next
    for what in (dict(by_min=30), dict(cancel=True)):
        threading.Thread(target=lambda what=what: change(c, 1, on=control, **what), daemon=True).start()
        if "by_min" in what:
            eventually(lambda: c.ok("GET", "/v1/events", on=control)[0]["revision"] == 2, every=0.01)
            time.sleep(0.1)
            c.block(owner, [control, third])
            time.sleep(0.2)
    time.sleep(0.7)
    c.kill(owner)
    slow(0)
    eventually(lambda: sum(d.held > before[d.id] for d in f.devs) > 15, 8)
    time.sleep(0.5)
    kill_all(c)
    f.take = lambda *a: None
    restore(c, salvage(c, third if CONTROL else owner)[0])
    c.wait(2)
    now = int(c.now() // 60)
    wrong = []
    for d in f.devs:
        v = c.ok("GET", f"/v1/homes/{d.home}")["devices"][0]
        p = next((p for p in v.get("plans", []) if p["version"] == v.get("held") == d.held), None)
        if p and any(at([(s["from"], s["watts"]) for s in p.get("caps", [])], m) != d.cap(m) for m in range(now, now + 600)):
            wrong.append((d, p))
    for d, p in wrong[:1]:
        say(
            d.id,
            "holds version",
            d.held,
            "with its restart at",
            hm(d.plan["restart"] * 60),
            "; the ledger has it acknowledged, with its restart at",
            hm(p.get("restart", 0) * 60),
        )
    say(f"devices whose acknowledged plan in the ledger is not the one that they hold: {len(wrong)} of {len(f.devs)}; alarms", c.alarms())
    c.close()
    return wrong


sys.exit(any(attempt() for _ in range(1 if CONTROL else 3)))
