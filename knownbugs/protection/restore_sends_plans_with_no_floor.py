"""An order is given after the last backup, and homes on three tight transformers take turns. The cluster is lost and restored, so the order is gone.
Two devices on each transformer reconnect at once, and the rest within two minutes. All send their plans back.
Expected: the homes are freed one at a time, and what they draw until then is booked (ledger.md, protection.md). So no heater runs in a minute in which
its plan allows nothing, unless its home is at the resident's floor. With --control the order is in the backup, and is ended once all plans are back."""

from _prot import *

c = Cluster(servers=1, shards=1, speed=45)
f = Grid(c, [("f0", 52, 20)] * 3)
f.wait(18)
if CONTROL:
    order = protect(c)
code, said = c.cli("cluster", "backup", c.tmp + "/backup")
need(code == 0, said)
if not CONTROL:
    protect(c)
f.wait(45)
need(sum(end_of(d.plan) * 60 > c.now() for d in f.devs) > 50, "the order holds no homes")
late = [d for ds in f.by_t.values() for d in ds[2:]]
for d in late:
    d.offline = True
c.kill("a")
shutil.rmtree(c.dir)
subprocess.run([c.bin, "restore", c.tmp + "/backup", "--dir", c.dir, *c.spec], check=True, stdout=subprocess.DEVNULL)
c.profile()
c.start("a")
c.ready()
await_(c, lambda: all(d.sock for d in f.devs if not d.offline), 20, "no device reconnected")
f.wait(1.5)
for d in late:
    d.offline = False
back = c.now()
if CONTROL:
    f.wait(10)
    unprotect(c, order)
f.until(back + 55 * 60)
ran = [[m for m in d.floor_min if m * 60 >= back and d.temps[m] > 19.5 and m in d.unbooked_min] for d in f.devs]
peak = max(sum(f.load[t][m + k] for k in range(15)) / 15 for t in f.by_t for m in range(int(back // 60), int(back // 60) + 39))
verdict(
    any(ran),
    f"{sum(any(p['caps'] and not p['floor'] for p in d.plans) for d in f.devs)} of 60 devices were sent holds with the floor at the setpoint; {sum(map(bool, ran))} ran for "
    f"{sum(map(len, ran))} minutes in all while their plans allowed nothing; the highest quarter hour was {peak:.1f} kW on a limit of 52",
)
