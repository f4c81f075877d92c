"""Event 1 on feeder f0 is extended while another operator's call is being decided. The other call is small and for tomorrow.
Expected: the extension is admitted what the homes can give, as its dry run says, and not 0 kW (C10). Repeated until it shows.
--control: the extension waits for the other call's answer."""

from _adm import *

c = Cluster(shards=1, speed=10)
f = Fleet(c, feeders=20, per_feeder=1, homes=20)
c.wait(1.5)
start = c.soon(20)
c.call(start, 20, 0.3)
c.wait(0.5)
end = start + 1200
for i, gap in enumerate([0.01, 0.02, 0.005, 0.04, 0.015, 0.03, 0.06, 0.1]):
    dry = change(c, 1, by_min=5, dry_run=True)[1]["event"]
    other = threading.Thread(target=c.call, args=(start + 20 * 3600, 30, 1), kwargs=dict(min_kw_per_home=1))
    other.start()
    other.join() if CONTROL else time.sleep(gap)
    change(c, 1, by_min=5)
    other.join()
    c.wait(0.7)
    st = status(c, 1)
    could, got = admitted_at(dry, end), admitted_at(st["event"], end)
    end += 300
    say(f"gap {gap}: the dry run gave {could:.0f} kW, the extension {got:.0f}; booked {st['booked_kw']:.0f}, moving {st['moving_kw']:.0f}")
    if got < 0.8 * could:
        verdict(True, f"the extension is admitted {got:.0f} kW, while the shards have promised and will cut {st['booked_kw'] + st['moving_kw']:.0f}")
    for e in c.ok("GET", "/v1/events")[:1]:
        if e["decision"] != "refused":
            change(c, e["id"], cancel=True)
verdict(False, "every extension got what its dry run gave")
