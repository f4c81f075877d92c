#!/usr/bin/env python3
"""The last good disk can only be read, as after a file system has been remounted read-only. Expected: `backup salvage`, which leaves the directory
as it is, makes its backup. The control's disk can be written. As root, the command is run as the user nobody."""

from _ops import *

c = Cluster(servers=1, shards=1, speed=1)
enrol_few(c)
c.go()
kill_all(c)
user = dict(user=65534) if os.geteuid() == 0 else {}
out = c.tmp + "/out"
os.mkdir(out)
os.chmod(out, 0o777)
binary = shutil.copy(c.bin, out)
os.chmod(c.tmp, 0o755)
os.chmod(c.dir, 0o755)
for where, _, names in os.walk(c.dir + "/a"):
    os.chmod(where, 0o755)
    for n in names:
        os.chmod(f"{where}/{n}", 0o666 if CONTROL else 0o444)
code, text = tool(c, "backup", "salvage", out + "/salvaged", "--dir", c.dir + "/a", "--accept-loss", bin=binary, **user)
say(code, text.replace(c.tmp, "").splitlines()[0])
sys.exit(code != 0)
