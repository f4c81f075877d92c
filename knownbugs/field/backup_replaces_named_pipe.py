#!/usr/bin/env python3
"""A backup is written to a named pipe, from which another program would encrypt it or send it elsewhere. The command reports success,
but it has replaced the pipe with a plain file that holds the cluster's keys, and the reader gets nothing.
Expected: the reader gets a whole backup, or the command fails and leaves the pipe. With --control the backup goes to a plain file."""

from _field import *
import stat

c = Cluster(servers=1)
street(c)
c.go()
target, copy = c.tmp + "/outgoing", c.tmp + "/received"
if not CONTROL:
    os.mkfifo(target)
    reader = subprocess.Popen(["cat", target], stdout=open(copy, "wb"))
    c.children.append(reader)
    time.sleep(0.5)
code, text = c.cli("cluster", "backup", target)
say(code, text)
if CONTROL:
    shutil.copy(target, copy)
else:
    piped = os.path.exists(target) and stat.S_ISFIFO(os.stat(target).st_mode)
    if code and piped:
        verdict(False, "refused, and the pipe is as it was")
    try:
        reader.wait(5)
    except subprocess.TimeoutExpired:
        say("the reader is still waiting")
    say("the path is still a pipe:", piped)
whole = subprocess.run([c.bin, "backup", "verify", copy], capture_output=True).returncode == 0
verdict(not whole, f"the command exited {code}, and {os.path.getsize(copy)} bytes arrived")
