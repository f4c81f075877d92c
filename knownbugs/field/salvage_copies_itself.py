#!/usr/bin/env python3
"""`backup salvage` is told to write into the stopped server's store directory, as when that is the one large volume.
It copies the store into itself, and that copy into itself, until the path is too long, all on the last good disk.
Expected: a whole backup, or a refusal before anything is copied. With --control the backup goes beside the store."""

from _field import *

c = Cluster(servers=1)
street(c)
c.go()
c.wait(1)
c.kill("a")
store = c.dir + "/a/store"
size = sum(e.stat().st_size for e in os.scandir(store))
assert size < 4 << 20, "the store is too large to copy some 200 times"
target = (c.dir + "/a" if CONTROL else store) + "/last.backup"
p = subprocess.Popen([c.bin, "backup", "salvage", target, "--dir", c.dir + "/a", "--accept-loss"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
c.children.append(p)
text = p.stdout.read()
os.waitid(os.P_PID, p.pid, os.WEXITED | os.WNOWAIT)
written = next(int(l.split()[1]) for l in open(f"/proc/{p.pid}/io") if l.startswith("wchar"))
code = p.wait()
say(code, text[:60], "...", text[-70:].strip())
assert code == 0 or not CONTROL, text
verdict(written > 20 * size, f"it wrote {written // 1024} KiB for a store of {size // 1024} KiB, and exited {code}")
