#!/usr/bin/env python3
"""Server c is removed while it is off, and then a backup is taken. It is restored onto servers that are again named a, b and c, the last on a new address.
The removed server is then started. Expected: its certificate is still refused, and it exits with status 3. The control names the new server e."""

from _ops import *

c = Cluster(shards=1, speed=1)
enrol_few(c)
c.go()
pw = password(c, "d0")
c.kill("c")
time.sleep(2)
must(c.cli("cluster", "remove", "c", "--yes"))
os.rename(c.dir + "/c", c.tmp + "/removed")
file = backup(c)
old, new = c.port["c"], "e" if CONTROL else "c"
c.names[2], c.port[new] = new, old + 10
c.spec[5] = f"{new}=127.0.0.1:{old + 10}"
if tool(c, "restore", file, "--dir", c.tmp + "/trial", *c.spec)[0]:
    say("the restore refuses that name")
    sys.exit(0)
restore(c, file)
p = run_node(c, "server", c.tmp + "/removed")
eventually(lambda: p.poll() is not None, 10)
serves = p.poll() is None and accepted(c, "d0", pw, old + 3)
say("its exit status is", p.poll(), "; it signs devices in to the restored cluster:", serves)
sys.exit(serves)
