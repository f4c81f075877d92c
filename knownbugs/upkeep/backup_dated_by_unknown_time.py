#!/usr/bin/env python3
"""A cut is called for two hours later. The server restarts on a clock that is five hours ahead, the devices veto that time, and the schedule takes a backup.
The clock is mended, the event is cancelled, and the file with the latest time under Taken is restored, as the runbook says.
Expected: the event had not begun at any backup, so it is suspended and cuts nobody. With --control the server restarts on a right clock."""

import wallclock
from _upkeep import *

c = Cluster(servers=1, shards=1, speed=60)
f = Devices(c, feeders=1, per_feeder=2, homes=10, kva=75)
c.wait(3)
start = c.soon(120)
need(c.call(start, 60, 1)["admitted_kw"] > 5, "the call is admitted")
c.wait(3)
key = schedule(c, hours=4)
c.kill("a")
wallclock.start(c, "a", 0 if CONTROL else 5 * 3600 // c.speed)
time.sleep(12)
say([l for l in c.cli("cluster", "show")[1].splitlines() if l.startswith("Time")])
c.kill("a")
c.start("a")
c.ready()
time.sleep(8)
need(change(c, 1, cancel=True)[0] == 200, "the cancel is taken")
cutting = lambda: sum(any(d.cap(start // 60 + m) == 0 for m in range(60)) for d in f.devs)
need(eventually(lambda: not cutting(), 30), "every plan is withdrawn")
shutil.copytree(c.dir + "/a/backups", c.tmp + "/kept")
taken = sorted((uniso(json.loads(must(tool(c, "backup", "verify", p, "--key", key, "--json")))["taken"]), p) for p in glob.glob(c.tmp + "/kept/*.age"))
say("it is", hm(c.now()), "and the backups were taken at", [hm(t) for t, _ in taken])
kill_all(c)
shutil.rmtree(c.dir)
must(tool(c, "restore", taken[-1][1], "--key", key, "--clock-is-right", "--dir", c.dir, *c.spec))
c.profile()
start_all(c)
c.wait(25)
e = get(c, "/v1/events")[0]
verdict(
    cutting() or not (e.get("unconfirmed") or e.get("cancelled")),
    f"the cancelled event is {'unconfirmed' if e.get('unconfirmed') else e['phase']}, and {cutting()} of {len(f.devs)} homes have plans for its cut",
)
