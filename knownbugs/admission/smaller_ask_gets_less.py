"""On 50 kVA transformers, asks from 0.1 to 1.2 kW a home are previewed for cuts 150 minutes ahead, and the worst pair is called.
Expected: an ask is never scaled to a tenth less than what both it and a larger ask could have (C9). --control: 75 kVA, an hour, ten minutes' notice."""

from _adm import *

c = Cluster(speed=5)
f = Fleet(c, kva=75 if CONTROL else 50)
c.wait(1.5)
pairs = []
for notice, minutes in [(10, 60)] if CONTROL else [(150, 60), (150, 120), (150, 180), (60, 120), (60, 180)]:
    start = c.soon(notice)
    got = [(k / 20, preview(c, start, minutes, k / 20)["firm_kw_per_home"]) for k in range(2, 25)]
    pairs += [(min(a[0], b[1]) - a[1], start, minutes, a[0], b[0]) for i, a in enumerate(got) for b in got[i + 1 :]]
for _, start, minutes, small, large in sorted(pairs, reverse=True)[:5]:
    could = preview(c, start, minutes, large)["firm_kw_per_home"]
    e = c.call(start, minutes, small)
    got = e["admitted_kw_per_home"]
    say(f"{minutes} minutes from {hm(start)}: an ask of {large} gets {could:.3f}; a call for {small} is {e['decision']}, {got:.3f}")
    if got < 0.9 * min(small, could):
        verdict(True, "the smaller ask got less")
    if e["decision"] != "refused":
        change(c, e["id"], cancel=True)
        c.wait(0.5)
verdict(False, "no smaller ask got less")
