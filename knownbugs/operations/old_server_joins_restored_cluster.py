#!/usr/bin/env python3
"""Five servers lose their disks, and the backup is restored onto three of the hosts. A fourth host of the old cluster is later started with its
old directory and an empty store/. Expected: the restored cluster ignores it. The control leaves the old store/ in place."""

from _ops import *

c = Cluster(servers=5, shards=1, speed=1)
enrol_few(c)
c.go()
file = backup(c)
kill_all(c)
os.rename(c.dir + "/d", c.tmp + "/d")
c.names, c.spec = c.names[:3], c.spec[:6]
restore(c, file)
if not CONTROL:
    shutil.rmtree(c.tmp + "/d/store")
run_node(c, "server", c.tmp + "/d")
members = lambda: {m["name"]: m["voter"] for m in c.ok("GET", "/v1/cluster")["members"]}
eventually(lambda: members().get("d"), 12)
say("members of the restored cluster, and whether they vote:", members())
say("its record:", [r["action"].get("detail") for r in actions(c)][-3:])
sys.exit("d" in members())
