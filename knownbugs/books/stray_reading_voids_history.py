#!/usr/bin/env python3
"""A meter's history is a week of hourly kW rows near 30 kW, and one more reading at seven minutes past an hour.
Expected: the usual load is learned, or the answer says that it was not. With --control that reading is left out."""

from _books import *

c = office()
c.load(transformers="transformer_id,feeder,kva\nm0,oak,50\nm1,oak,50")
c.ok("POST", "/v1/feeds/weather", [{"zone": "default", "points": [{"at": iso(START + h * 3600), "outdoor_c": -8} for h in (-200, 48)]}])
rows = [f"{t},{iso(START - h * 3600)},{30 + h % 5 / 10}" for t in ("m0", "m1") for h in range(168)] + (
    [] if CONTROL else [f"m1,{iso(START - 50 * 3600 + 420)},30"]
)
code, body = c.upload("history", meter_history="transformer_id,interval_end,load_kw\n" + "\n".join(rows))
loads = {x["id"]: x["load_kw"] for x in c.get("/v1/transformers")}
verdict(
    code == 200 and body.get("skipped", 0) < 100 and abs(loads["m1"] - loads["m0"]) > 5,
    f"the import gave {code} {body}; the usual load is {loads['m1']} kW, and {loads['m0']} kW for the same rows without that reading",
)
