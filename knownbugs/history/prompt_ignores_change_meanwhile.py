#!/usr/bin/env python3
"""The command line asks Ben to confirm a high limit, a shed and a device reset. While each question waits, Ana changes the same thing.
Expected: Ben's yes is refused, as it is for a home. With --control the question is that of `home unenrol`."""

from _ops import *

c = Cluster(speed=30)
f = Fleet(c, feeders=1, per_feeder=2)
ana = operator(c, "ana", "admin")
c.wait(4)
bad = []


def ask(command, *meanwhile):
    p = subprocess.Popen([c.bin, *command.split(), "--profile", c.dir + "/admin.json"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    c.children.append(p)
    text = b""
    while not text.endswith(b"[y/N] "):
        got = os.read(p.stdout.fileno(), 4096)
        assert got, text
        text += got
    c.ok(*meanwhile, token=ana)
    out = p.communicate(b"y\n")[0].decode()
    say(f"{command}: exit {p.returncode}: {out.strip().splitlines()[0][:150]}")
    if p.returncode == 0:
        bad.append(command)


if CONTROL:
    ask("home unenrol h0", "PUT", "/v1/homes/h0/medical")
else:
    ask("transformer derate t0 --limit-kw 120", "POST", "/v1/transformers/t0/derate", dict(request_id=rid(), limit_kw=30))
    say("  the limit is", limit(c, "t0"), "kW")
    ask("transformer shed t1 --for 30m", "POST", "/v1/transformers/t1/derate", dict(request_id=rid(), limit_kw=50))
    ask("credential reset h0-heat", "POST", "/v1/devices/h0-heat/reset")
sys.exit(bool(bad))
