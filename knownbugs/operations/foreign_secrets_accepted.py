#!/usr/bin/env python3
"""A damaged secrets.json is replaced by a copy from a server of another cluster, such as a trial. The server stops, and says to move store/ aside, which is done.
Expected: it never runs on keys that are not its cluster's. The control copies the file from the right cluster."""

from _ops import *

other = Cluster(servers=1, shards=1, speed=1)
kill_all(other)
c = Cluster(shards=1, speed=1)
enrol_few(c)
c.go()
pw = password(c, "d0")
c.kill("c")
shutil.copy((c.dir if CONTROL else other.dir) + "/a/secrets.json", c.dir + "/c/secrets.json")


def starts():
    c.start("c")
    eventually(lambda: c.procs["c"].poll() is not None or c.api("GET", "/readyz", on="c", timeout=2)[0] == 200)
    return c.procs["c"].poll() is None and c.api("GET", "/readyz", on="c")[0] == 200


if not starts():
    say(open(c.tmp + "/c.log").read().splitlines()[-1].replace(c.tmp, ""))
    c.kill("c")
    os.rename(store(c, "c"), c.tmp + "/aside")
    if not starts():
        say("it refuses to run")
        sys.exit(0)
eventually(lambda: c.ok("GET", "/v1/status")["health"]["state"] == "healthy")
right = password(c, "d0", on="c") == pw
say(
    "the cluster is",
    c.ok("GET", "/v1/status")["health"]["state"],
    "; c exports the right password:",
    right,
    "; it accepts the right one, of 12 tries:",
    sum(accepted(c, "d0", pw, c.port["c"] + 3) for _ in range(12)),
)
must(c.cli("cluster", "backup", c.tmp + "/backup", "--server", url(c, "c")))
say(must(tool(c, "backup", "verify", c.tmp + "/backup")).splitlines()[0])
restore(c, c.tmp + "/backup")
works = accepted(c, "d0", pw)
say("after a restore of c's backup, the device's password works:", works)
sys.exit(not (right and works))
