#!/usr/bin/env python3
"""A script runs `rebound capacity --scope FEEDER` for each of 24 small feeders, side by side.
Expected: every command ends, with its figures or a refusal, in under five times the time that they take in two batches of 12, and 30 s more.
With --control they are run in two batches again."""

from _access import *

c = Cluster(servers=1, shards=2, speed=1, prefix=["env", "GOMAXPROCS=2"])
f = Fleet(c, feeders=24, per_feeder=1)
heard(c, f)


def run(batch, outdoor, limit):
    began, done = time.time(), 0
    for first in range(0, 24, batch):
        ps = [
            subprocess.Popen(
                [c.bin, "capacity", "--scope", f"f{i}", f"--outdoor-c={outdoor}", "--profile", c.dir + "/admin.json"],
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
            for i in range(first, first + batch)
        ]
        c.children += ps
        eventually(lambda: all(p.poll() is not None for p in ps), began + limit - time.time())
        done += sum(p.poll() is not None for p in ps)
    return done, time.time() - began


done, usual = run(12, "-5,-15,-25", 100)
assert done == 24, "the machine is too slow"
done, took = run(12 if CONTROL else 24, "-6,-16,-26", min(5 * usual + 30, 200 - usual))
verdict(done < 24, f"in two batches, all 24 ended in {usual:.0f} s; then {done} of 24 ended in {took:.0f} s")
