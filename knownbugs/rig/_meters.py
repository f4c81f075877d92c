"""A week of quarter hours from eight billing meters. Four of the homes export 2 kW by day."""

from _public import *


def readings(transformer):
    """Yields the meter, its transformer, the interval's end, and the kWh delivered and received."""
    r = random.Random(1)
    for m in range(8):
        for t in range(START - 7 * 86400 + 900, START + 1, 900):
            used, sunny = round(0.75 + 0.1 * r.random(), 3), m < 4 and 13 <= (t - 1) // 3600 % 24 < 20
            yield f"{transformer}-{m}", transformer, iso(t), 0 if sunny else used, 0.5 * sunny


def compare(header, rows):
    """Imports the plain file for t0 and the given one for t1, and judges by their forecast loads."""
    c = Cluster(servers=1, shards=1, speed=60)
    c.ok("POST", "/v1/feeds/weather", [{"zone": "default", "points": [{"at": iso(START + h * 3600), "outdoor_c": -8} for h in range(-200, 72)]}])
    answer = c.upload("fleet", transformers="transformer_id,feeder,kva,other_homes\nt0,f0,50,8\nt1,f1,50,8")
    assert answer[0] == 200, answer
    answer = c.upload("house-meters", house_meters=table("meter_id,transformer_id,interval_end,kWh Delivered,kWh Received", readings("t0")))
    assert answer[0] == 200, answer
    code, answer = c.upload("house-meters", house_meters=table("meter_id,transformer_id,interval_end," + header, rows))
    if code == 400 and not CONTROL:
        verdict(False, f"the file is refused: {str(answer)[:300]}")
    assert code == 200, answer
    c.go()
    c.wait(4)
    load = {t["id"]: t["load_kw"] for t in c.ok("GET", "/v1/transformers")}
    verdict(abs(load["t1"] - load["t0"]) > 1, f"the load is put at {load['t1']:.1f} kW, and from the plain file at {load['t0']:.1f}: {answer}")
