#!/usr/bin/env python3
"""An event cuts for 20 minutes and ends, with no operator's action after its start. The server's disk is then salvaged and restored.
Expected: the event keeps the cut that it had, all of which is on that disk. The control acts once more before the server stops."""

from _ops import *

c = Cluster(servers=1, shards=1, speed=50)
f = Returning(c, feeders=1, per_feeder=2, homes=15)
c.wait(4)
start = c.soon(4)
c.call(start, 20, 1)
c.until(start + 25 * 60)


def state():
    e, total = c.ok("GET", "/v1/events/1")["event"], c.ok("GET", "/v1/events/1/settlement/total")
    say(
        f"  {e['phase']}, cut {hm(uniso(e['call']['start']))} to {hm(uniso(e['end']))}. {e.get('reason', '')} Settled {total['settled_kwh']:.1f} kWh, {total['provisional']} of {total['homes']} rows provisional"
    )
    return e["end"]


say("at", hm(c.now()), "before the loss:")
before = state()
if CONTROL:
    c.ok("POST", "/v1/transformers/t0/derate", dict(request_id=rid(), limit_kw=58))
time.sleep(0.5)
kill_all(c)
file, text = salvage(c, "a")
say([l for l in text.splitlines() if l.startswith(("Taken", "Event"))])
restore(c, file)
c.wait(17)
say("at", hm(c.now()), "after the restore:")
after = state()
sys.exit(after != before)
