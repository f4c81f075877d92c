"""A meter's one-minute readings each arrive six minutes late, and read about 15% over the limit for 40 minutes. Expected: the
critical alarm overload (I18). --control: they arrive at once."""

from _adm import *

c = Cluster(speed=60)
f = Fleet(c, feeders=1, per_feeder=3, kva=50)
waiting = []


def late(r):
    if r["transformer"] != "t0" or CONTROL:
        return r
    waiting.append(r)
    return waiting.pop(0) if len(waiting) > 6 else None


f.meter = late
c.wait(12)
seen = []


def follow():  # other load that keeps the transformer near 57.5 kW, whatever the heat pumps do
    while True:
        f.extra["t0"] = min(57.5 - 16 - sum(d.w for d in f.by_t["t0"]) / 1000, f.extra.get("t0", 0) + 3)
        time.sleep(0.3)


threading.Thread(target=follow, daemon=True).start()
for _ in range(9):
    c.wait(5)
    seen.append(sorted(a["code"] for a in c.ok("GET", "/v1/alarms") if a.get("transformer") == "t0"))
m = int(c.now() // 60)
mean = sum(f.kw("t0", x) for x in range(m - 22, m - 7)) / 15
say("alarms on t0, every five minutes:", seen, "doubted meters", list(doubts(c, "meter")))
assert mean > 54
verdict("overload" not in seen[-1], f"the last 15 readings have a mean of {mean:.1f} kW on a limit of 50; alarms: {seen[-1]}")
