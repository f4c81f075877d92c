#!/usr/bin/env python3
"""Every write to a new table file of one server fails with EIO, by strace, while its write-ahead log still works.
Expected: the server exits, or at least is not called healthy. --control injects nothing."""

from _links import *

c = Cluster(speed=0, shards=8)
f = Fleet(c, feeders=8, per_feeder=1, homes=2, history=False)
time.sleep(1)
tables = [x for i in range(6, 4000) for x in ("-P", f"{c.dir}/c/store/{i:06d}.sst")]
inject = [] if CONTROL else ["-e", "inject=write:error=EIO"]
c.children.append(
    subprocess.Popen(["strace", "-f", "-o", c.tmp + "/trace", "-p", str(c.procs["c"].pid), "-e", "trace=write", *inject, *tables], stderr=subprocess.DEVNULL)
)
time.sleep(1)
now = int(c.now()) // 3600 * 3600
writes = lambda: open(c.tmp + "/trace").read().count("write(")
feeds = [
    json.dumps([{"zone": "default", "points": [{"at": iso(now + m * 60), "outdoor_c": round(random.uniform(-9, -7), 2)} for m in range(-6000, 3000)]}]).encode()
    for _ in range(2)
]
need(within(70, lambda: [c.api("POST", "/v1/feeds/weather", body) for body in feeds] and writes(), 0), "a flush")
time.sleep(15)
failed = open(c.tmp + "/trace").read().count("INJECTED")
runs = c.procs["c"].poll() is None
state = health(c, "a")["state"]
say(log(c, "c").splitlines()[-1][-200:], c.alarms())
verdict(failed and runs and state == "healthy", f"after {failed} failed writes the server {'runs' if runs else 'has exited'}, and the cluster is {state}")
