#!/usr/bin/env python3
"""An event is called, and once its plans are reserved every disk slows to 4.5 s a sync. Expected: a 200 only when the shard has the decision, as for
every other change, and otherwise 503. With --control the disks stay at 0.4 s."""

from _ops import *

c = Cluster(speed=10)
f = Fleet(c, feeders=1, per_feeder=2, homes=10)
c.wait(2)
answer = []


def disks(ms):
    for n in c.names:
        c.ok("POST", "/v1/simulation/faults", dict(fsync_ms=ms), on=n)


disks(400)
job = threading.Thread(
    target=lambda: answer.extend(c.api("POST", "/v1/events", dict(request_id=rid(), start=iso(c.soon(20)), duration_min=30, ask_kw_per_home=0.5), timeout=90))
)
job.start()
while job.is_alive() and not any(m["granted_kw"] for m in c.ok("GET", "/v1/transformers/t0/ledger")["minutes"]):
    time.sleep(0.02)
if not CONTROL:
    disks(4500)
job.join()
code, e = answer
sent = sum(bool(d.plan) for d in f.devs)
if code == 503:
    say(brief(answer))
    sys.exit(0)
assert code == 200 and e["decision"] != "refused", answer
st = c.ok("GET", f"/v1/events/{e['id']}")
say(f"200 {e['decision']}; then outstanding {st.get('outstanding')}, homes planned {st['homes']['planned']}, devices with a plan {sent}")
sys.exit(st["homes"]["planned"] == 0)
