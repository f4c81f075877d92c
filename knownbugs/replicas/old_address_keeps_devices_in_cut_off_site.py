#!/usr/bin/env python3
"""Server a and a gateway share a site. Server a is replaced, at another address, and its old host stays up. Later the site is cut off: the other two
servers give no sign at all, which pausing them brings about.
Expected: the gateway sends its devices away within 30 s, and takes no more. --control replaces the server at the same address."""

from _replicas import *

c = Cluster(shards=1, speed=1)
f = Homes(c, feeders=1, per_feeder=2, homes=32, kva=150, history=False)


def invite(n, port, **more):
    c.port[n] = port
    token = sure(c, "POST", "/v1/cluster/members", dict(name=n, address=f"127.0.0.1:{port}", **more), on="b")["token"]
    open(c.tmp + "/invitation", "w").write(token)
    subprocess.run([c.bin, "join", c.tmp + "/invitation", "--dir", f"{c.dir}/{n}"], check=True, stdout=subprocess.DEVNULL)


invite("g", c.port["c"] + 10, gateway=True)
c.children.append(subprocess.Popen([c.bin, "gateway", "--dir", c.dir + "/g"], stdout=subprocess.DEVNULL, stderr=open(c.tmp + "/g.log", "a")))
c.kill("a")
shutil.rmtree(c.dir + "/a")
time.sleep(5)
invite("a", c.port["a"] if CONTROL else c.port["c"] + 20)
c.start("a")
need(within(90, lambda: whole(c, "b")), "the new server")
f.gateways = ["g"]
for d in f.devs:
    d.offline = True
need(within(20, lambda: not any(d.sock for d in f.devs)), "the devices leaving")
for d in f.devs:
    d.offline = False
need(within(30, lambda: all(d.sock for d in f.devs)), "the devices connecting")
time.sleep(5)
first = {d: d.sock for d in f.devs}
f.dial = lambda d: None  # they would go to another site


def staying():
    return sum(d.sock is s for d, s in first.items())


need(all(first.values()), "the devices staying")
for n in "bc":
    c.procs[n].send_signal(signal.SIGSTOP)
began = time.time()
within(45, lambda: not staying())
late = staying()
within(90, lambda: not staying())
verdict(late, f"45 s after the cut, {late} of {len(first)} devices were still on the gateway; after {time.time() - began:.0f} s, {staying()} were")
