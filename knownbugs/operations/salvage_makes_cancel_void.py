#!/usr/bin/env python3
"""In mid-cut, the link from control's leader to one follower fails, the event is extended in the next moment, and then the other two disks
are lost. The follower's disk is salvaged and restored, and the event is cancelled. Expected: the cancel reaches the homes, or they are
counted as outstanding. The control leaves the link whole."""

from _ops import *

c = Cluster(shards=1, speed=30)
f = Returning(c, feeders=1, per_feeder=2, homes=15, kva=100)
c.wait(3)
start = c.soon(3)
e = c.call(start, 90, 1)
c.until(start + 60)
control, owner, third = three_roles(c)
c.ok("POST", "/v1/transformers/t0/derate", dict(request_id=rid(), limit_kw=95))
time.sleep(0.5)  # any action, since a salvage is dated by its last
if not CONTROL:
    c.block(control, [third])
job = threading.Thread(target=lambda: change(c, 1, on=control, by_min=30), daemon=True)
job.start()
job.join(0.35)
time.sleep(0.05)
kill_all(c)
restore(c, salvage(c, third)[0])
assert eventually(lambda: "restore_pending" not in c.alarms(), 30)
c.wait(2)
view = c.ok("GET", "/v1/events/1")["event"]
say("restored: the event is", view["phase"], "at revision", view["revision"], "until", view["end"])
code, answer = change(c, 1, cancel=True)
assert code == 200, answer
t = c.now()
c.wait(10)
status = c.ok("GET", "/v1/events/1")
outstanding = c.ok("GET", "/v1/outstanding")
say("10 minutes after the cancel: cancelled", status["event"].get("cancelled"), "outstanding", outstanding, "alarms", c.alarms())
still = [d for d in f.devs if d.plan and d.plan["cut_end"] * 60 > t + 1800 and all(d.cap(int(t // 60) + m) == 0 for m in range(10, 55))]
say(f"homes whose plans still hold them off until the old end of the cut: {len(still)} of {len(f.devs)}")
sys.exit(len(still) > 3 and not any(outstanding.values()))
