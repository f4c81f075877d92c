#!/usr/bin/env python3
"""Device x is enrolled after a backup, and connects to a gateway. The gateway is paused, the backup is restored, device y of another home is
enrolled, and the gateway resumes. x's connection should be closed, since the cluster no longer knows x. Instead it passes for y: its reports
and its override are recorded for y's home, and it is sent y's downlinks. Control: x connects afresh after the restore."""

from _homes import *

c = Cluster(servers=1, speed=0, shards=1)
enrol(c, *[(f"d{i}", f"h{i}") for i in range(40)])
port = c.port["a"] + 10
invitation = c.ok("POST", "/v1/cluster/members", dict(name="gw", address=f"127.0.0.1:{port}", gateway=True))["token"]
subprocess.run([c.bin, "join", "-", "--dir", c.tmp + "/gw"], input=invitation, text=True, check=True, stdout=subprocess.DEVNULL)
gateway = subprocess.Popen([c.bin, "gateway", "--dir", c.tmp + "/gw"], stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
c.children.append(gateway)
assert c.cli("cluster", "backup", c.tmp + "/backup")[0] == 0
passwords = enrol(c, ("x", "home-x"), first=False)
x = Hand.login(c, "x", passwords["x"], port + 3)
x.say()
x.hear(1)
gateway.send_signal(signal.SIGSTOP)
c.kill("a")
shutil.rmtree(c.dir)
subprocess.run([c.bin, "restore", c.tmp + "/backup", "--dir", c.dir, *c.spec], check=True, stdout=subprocess.DEVNULL)
c.profile()
c.start("a")
c.ready()
enrol(c, ("y", "home-y"), first=False)
gateway.send_signal(signal.SIGCONT)
Hand.login(c, "d0", passwords["d0"], port + 3)  # the gateway is back in touch
if CONTROL:
    x.sock.close()
    x = Hand(c, "x", passwords["x"], port + 3)
heard, note = [], [1, OVERRIDE, c.now() * 1000, 0, c.now() // 60 + 60]
for _ in range(8):
    x.say([note], indoor=1717)
    heard += x.hear(1)
view, notes = c.ok("GET", "/v1/homes/home-y")["devices"][0], notes_of(c, "home-y")
verdict(
    notes or view.get("indoor_c") or heard,
    f"y has never connected; it shows {view.get('indoor_c')} C (x said 17.17) and {len(notes)} overrides; x got {len(heard)} downlinks, and is closed: {x.closed}",
)
