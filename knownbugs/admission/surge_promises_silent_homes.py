"""Two feeders lose their links. Five minutes later one of them reconnects, all at once, and a call is made on the other,
whose devices are all still silent. Expected: nothing is promised on them (L9). --control: nobody reconnects."""

from _adm import *

c = Cluster(shards=1, speed=8)
f = Fleet(c)
c.wait(1.5)
offline(f.devs)
c.wait(5)
if not CONTROL:
    report_ = f.report
    back = set()

    def once(d, now):  # each sends its first report, and the next is not due yet when the call comes
        if d.sock and d.id not in back:
            back.add(d.id)
            report_(d, now)

    f.report = once
    offline(f.on("f0"), False)
    while len(back) < 100:
        time.sleep(0.02)
    time.sleep(0.3)
e = c.call(c.soon(10), 60, 1, scope=["f1"])
say(e["decision"], e["admitted_kw"], e.get("reason", ""))
verdict(e["admitted_kw"] > 1, f"{e['admitted_kw']:.1f} kW promised on 100 homes that have been silent for five minutes")
