"""Two transformers carry the same load, which passes their limit for three and a half hours in the evening. The meter feed of the second is down from 15:00,
and its readings are sent at 03:00. The feed accepts them all, and the ledger shows them.
Expected: wear counts the hours that a meter covered (protection.md), so both have the same time over the limit. With --control both are sent promptly."""

from _prot import *

c = Cluster(servers=1, shards=1, speed=900)
rows = lambda head, row: "\n".join([head] + [row.replace("#", str(i)) for i in range(2)])
need(
    c.upload(
        "fleet",
        transformers=rows("transformer_id,feeder,kva,limit_kw", "t#,f0,50,50"),
        homes=rows("home_id,transformer_id,medical", "h#,t#,no"),
        devices=rows("device_id,home_id,kind,rated_kw", "d#,h#,heat_pump,3"),
    )[0]
    == 200,
    "the fleet was refused",
)
insist(c, "POST", "/v1/feeds/weather", [{"zone": "default", "points": [{"at": iso(START + h * 3600), "outdoor_c": -5} for h in range(-48, 96)]}])
c.go()
waiting, r = [], random.Random(1)
for t in range(START + 900, START + 15 * 3600, 900):
    c.until(t + 60)
    kw = round(evening(30, 40)(t - 450) + r.random(), 2)
    prompt, late = (dict(transformer=x, end=iso(t), interval_s=900, load_kw=kw) for x in ("t0", "t1"))
    batch = [prompt]
    waiting.append(late)
    if CONTROL or t >= START + 12 * 3600:
        batch += waiting
        waiting = []
    answer = insist(c, "POST", "/v1/feeds/meters", batch)
    need(answer == {"readings": len(batch)}, f"readings were not used: {answer}")
shown = insist(c, "GET", f"/v1/transformers/t1/ledger?from={iso(START + 4 * 3600)}&until={iso(START + 4 * 3600 + 60)}")["minutes"][0].get("meter_kw")
wear = {w["transformer"]: w for w in insist(c, "GET", "/v1/wear")["list"]}
a, b = wear["t0"], wear["t1"]
need(a["over_hours"] >= 3, f"the prompt meter shows {a}")
words = lambda w: f"{w['read_hours']:.1f} hours read, {w['over_hours']:.1f} over the limit, peak {w['peak_kw']:.0f} kW, needs {w['needed_kw']:.0f} kW"
verdict(
    b["over_hours"] < a["over_hours"] - 0.5, f"the ledger has {shown} kW on t1 at 19:00; its wear is {words(b)}; that of t0, with the same load, is {words(a)}"
)
