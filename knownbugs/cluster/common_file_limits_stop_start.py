#!/usr/bin/env python3
"""Starts one server under each of several open-file limits. Expected: it becomes ready under all. --control leaves out those from 21,000 to 164,000.
A limit is set for real if the machine's hard limit allows. Above that nothing is raised: strace only changes the figure that the server reads."""

import resource
from _links import *

hard = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
c = Cluster(servers=1, shards=2)
c.kill("a")
failed = []
for soft, most in [(1024, 1024), (1024, 4096), (16384, 16384), (1024, 524288)] + (
    [] if CONTROL else [(1024, 32768), (65535, 65535), (65536, 65536), (100000, 100000), (131072, 131072)]
):
    if most <= hard:
        c.prefix = ["prlimit", f"--nofile={soft}:{most}"]
    else:
        c.prefix = [
            "strace",
            "-D",
            "-f",
            "-o",
            "/dev/null",
            "-e",
            "trace=prlimit64",
            "-e",
            "inject=prlimit64:poke_exit=@arg4=" + struct.pack("<QQ", most, most).hex(),
        ]
    c.start("a")
    need(within(40, lambda: c.procs["a"].poll() is not None or c.api("GET", "/readyz", timeout=3)[0] == 200), "a start")
    last = log(c, "a").splitlines()[-1]
    up = c.procs["a"].poll() is None
    need(up or not last.startswith("strace"), last)
    say(f"{soft}:{most}", c.prefix[0], "ready" if up else last)
    failed += [most] * (not up)
    c.kill("a")
verdict(failed, f"the server does not start with a limit of {failed}")
