#!/usr/bin/env python3
"""Seven servers, of which the profile's first three are frozen. The other four have a majority, and answer. An operator runs `rebound event list`.
Expected: it is answered. With --control the last three are frozen."""

from _access import *


class Seven(Cluster):
    def __init__(s) -> None:
        s.bin, s.speed, s.prefix, s.tmp, s.origin = os.path.abspath(sys.argv[1]), 0, [], tempfile.mkdtemp(prefix="run-"), None
        s.dir, s.procs, s.children, s.stop, s.names = s.tmp + "/c", {}, [], False, list("abcdefg")
        atexit.register(s.close)
        base = free_ports()
        s.port = {n: base + 5 * i for i, n in enumerate(s.names)}
        subprocess.run(
            [s.bin, "init", "--dir", s.dir, "--shards", "1", *[x for n in s.names for x in ("--server", f"{n}=127.0.0.1:{s.port[n]}")]],
            check=True,
            stdout=subprocess.DEVNULL,
        )
        s.profile()
        for n in s.names:
            s.start(n)
        s.ready()


c = Seven()
frozen: str = "efg" if CONTROL else "abc"
for n in frozen:
    c.procs[n].send_signal(signal.SIGSTOP)
assert eventually(lambda: all(c.api("GET", "/v1/events", on=n, timeout=3)[0] == 200 for n in c.names if n not in frozen), 40)
runs = [c.cli("event", "list") for _ in range(2)]
verdict(all(code for code, _ in runs), runs)
