#!/usr/bin/env python3
"""A header whose unit is run together with its name, as in the weather stations' `tempf` or in `LOADKWH`, is matched to its column by that unit, and then read in the default unit.
A weather file gives 14 F (-10 C) under `tempf`. Meter histories give 10 kWh a quarter hour (40 kW) under `LOADKWH` and `Energy (kW-h)`.
Expected: each is refused, or read as the same file is under `Temp (F)` or `Load (kWh)`. With --control the headers are `Temp_F`, `LOAD_KWH` and `Energy (kWh)`."""

from _books import *

c = office()
c.load(
    transformers="transformer_id,feeder,kva,weather_zone\n"
    + "".join(f"{t},oak,50,{t}\n" for t in ("w0", "w1"))
    + "".join(f"m{i},oak,50,w0\n" for i in range(3))
)
heating = lambda t: c.get("/v1/heating?transformer=" + t)[0]
wrong = []


def weather(zone, header):
    return c.upload("weather", weather=f"zone,time,{header}\n" + "".join(f"{zone},{iso(START + h * 3600)},14\n" for h in range(-100, 48)))[0]


def history(t, header):
    return c.upload(
        "history", meter_history=f"transformer_id,interval_end,{header}\n" + "".join(f"{t},{iso(START - q * 900)},{10 + q % 7 / 10}\n" for q in range(288))
    )[0]


need(weather("w0", "Temp (F)") == 200, "the plain header is read")
header = "Temp_F" if CONTROL else "tempf"
code = weather("w1", header)
right, got = heating("w0")["proposed_limit_kw"], heating("w1")["proposed_limit_kw"]
say(f"{header}: {code}; proposed limit {got} kW, and {right} kW under Temp (F)")
if code == 200 and abs(got - right) > 1:
    wrong.append(header)
headers = ["Load (kWh)"] + (["LOAD_KWH", "Energy (kWh)"] if CONTROL else ["LOADKWH", "Energy (kW-h)"])
codes = [history(f"m{i}", h) for i, h in enumerate(headers)]
need(codes[0] == 200, "the plain header is read")
loads = {x["id"]: x["load_kw"] for x in c.get("/v1/transformers")}
need(loads["m0"] > 30, f"the history sets the usual load: {loads}")
for i in 1, 2:
    say(f"{headers[i]}: {codes[i]}; usual load {loads[f'm{i}']} kW, and {loads['m0']} kW under Load (kWh)")
    if codes[i] == 200 and abs(loads[f"m{i}"] - loads["m0"]) > 5:
        wrong.append(headers[i])
verdict(wrong, f"read in the wrong unit: {wrong}")
