#!/usr/bin/env python3
"""A backup is taken while homes are being moved between shards. It is restored, and every device is silent. Expected: every device is in doubt (plan_unknown),
since any may hold a plan from after the backup. The control moves the homes before the backup. It takes up to four backups."""

from _ops import *

c = Cluster(servers=1, shards=2, speed=1)
N = 40
homes = [f"h{i}" for i in range(N)]
assert (
    c.upload(
        "fleet",
        transformers="transformer_id,feeder,kva\nt0,f0,100\nt1,f1,100",
        homes="home_id,transformer_id,medical\n" + "".join(f"h{i},t{i % 2},no\n" for i in range(N)),
        devices="device_id,home_id,kind,rated_kw\n" + "".join(f"d{i},h{i},heat_pump,3\n" for i in range(N)),
    )[0]
    == 200
)
c.go()
assert all(s["transformers"] == 1 for s in c.ok("GET", "/v1/cluster")["shards"])
c.ok("POST", "/v1/simulation/faults", {"fsync_ms": 30})
files = []


def move(i, turn):
    time.sleep(i * 0.03)
    c.api("PUT", f"/v1/homes/h{i}/transformer", {"transformer": f"t{(i + turn) % 2}"})


for turn in range(1, 5):
    jobs = [threading.Thread(target=move, args=(i, turn)) for i in range(N)]
    [j.start() for j in jobs]
    if CONTROL:
        [j.join() for j in jobs]
        time.sleep(1)
    time.sleep(0.3)
    files.append(backup(c, f"backup{turn}"))
    [j.join() for j in jobs]
for file in files:
    restore(c, file)
    time.sleep(2)
    sure = [h for h in homes if not c.ok("GET", f"/v1/homes/{h}")["devices"][0].get("plan_unknown")]
    say(f"silent devices that are not in doubt: {len(sure)} of {N}")
    if sure:
        sys.exit(1)
