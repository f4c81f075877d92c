#!/usr/bin/env python3
"""After one good backup, the disk that keeps the backups is full, so `cluster backup` fails and leaves no file. Expected: backup_old is still
raised 36 hours after the last good one, and `cluster show` gives its time. The control takes no further backup."""

import resource
from _ops import *

HOUR = 0.5
c = Cluster(servers=1, shards=1, speed=3600 / HOUR)
enrol_few(c)
c.go()
backup(c)
good = c.ok("GET", "/v1/cluster")["last_backup"]
time.sleep(40 * HOUR)
assert "backup_old" in c.alarms()
if not CONTROL:
    full = lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (0, 0))
    code, text = tool(c, "cluster", "backup", c.tmp + "/second", "--profile", c.dir + "/admin.json", preexec_fn=full)
    say("the backup exits", code, "with", text.replace(c.tmp, ""))
    assert code and not os.path.exists(c.tmp + "/second")
    time.sleep(2)
shown, alarms = c.ok("GET", "/v1/cluster")["last_backup"], c.alarms()
say("the only backup is of", good, "; the cluster shows", shown, "; alarms", alarms)
sys.exit("backup_old" not in alarms)
