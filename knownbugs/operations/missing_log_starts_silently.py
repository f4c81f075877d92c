#!/usr/bin/env python3
"""A one-server cluster confirms a derating and is stopped by SIGTERM. The write-ahead log files in store/ go missing, as a clean-up
of *.log would have it. Expected: the server refuses to start and names the damage, or still has the derating. The control deletes nothing."""

import glob

from _ops import *

c = Cluster(servers=1, shards=1, speed=1)
enrol_few(c)
c.go()


def stop():
    c.procs["a"].terminate()
    c.procs["a"].wait()


stop()
c.start("a")
c.ready()
c.ok("POST", "/v1/transformers/t0/derate", dict(request_id=rid(), limit_kw=30))
stop()
for path in [] if CONTROL else glob.glob(store(c, "a") + "/*.log"):
    os.remove(path)
    say("removed", os.path.basename(path))
say("salvage:", tool(c, "backup", "salvage", c.tmp + "/salvaged", "--dir", c.dir + "/a", "--accept-loss")[1].splitlines()[0])
c.start("a")
eventually(lambda: c.procs["a"].poll() is not None or c.api("GET", "/readyz", timeout=2)[0] == 200)
if c.procs["a"].poll() is not None:
    say("it refused to start:", open(c.tmp + "/a.log").read()[-300:])
    sys.exit(0)
limit = eventually(lambda: c.api("GET", "/v1/transformers")[0] == 200) and c.ok("GET", "/v1/transformers")[0]["limit_kw"]
say(f"it started, and is {c.ok('GET', '/v1/status')['health']['state']}; the limit is {limit} kW, and 30 was confirmed")
sys.exit(limit != 30)
