#!/usr/bin/env python3
"""The servers have an open-file limit of 1,024, and hold as many devices as they allow. 60 callers, which is within the limit for callers,
list the transformers through a, while b stalls for a second at a time. Meanwhile a new server joins, and is sent its data.
Expected: a survives. --control has a limit of 16,384."""

from _links import *

c = Cluster(speed=0, shards=32, prefix=["prlimit", f"--nofile={16384 if CONTROL else 1024}"])
f = Fleet(c, feeders=32, per_feeder=1, homes=48, history=False)
invite(c, "d")
time.sleep(8)
S, P = "a", "b"
dead = lambda: c.procs[S].poll() is not None


def ask():
    k = http.client.HTTPSConnection("127.0.0.1", c.port[S] + 2, context=c.tls, timeout=10)
    while not c.stop:
        try:
            k.request("GET", "/v1/transformers", headers={"Authorization": "Bearer " + c.token})
            k.getresponse().read()
        except (OSError, http.client.HTTPException):
            k.close()
        time.sleep(0.3)


def stall():
    while not c.stop:
        c.procs[P].send_signal(signal.SIGSTOP)
        time.sleep(1)
        c.procs[P].send_signal(signal.SIGCONT)
        time.sleep(0.1)


for job in [stall] + [ask] * 60:
    background(job)
for attempt in range(8):
    c.start("d")
    if within(8, dead):
        break
    c.kill("d")
    shutil.rmtree(c.dir + "/d/store")
verdict(dead(), f"{S} exited with {c.procs[S].poll()}: " + [l for l in log(c, S).splitlines() if "too many" in l][-1][-260:] if dead() else "it survived")
