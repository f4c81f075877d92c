#!/usr/bin/env python3
"""`NULL` is a blank cell, and a blank zone is `default`. A database export gives the transformer and the weather the zone NULL.
Expected: the transformer has that weather, or the file is refused. With --control the cells are empty."""

from _books import *

c = office()
zone = "" if CONTROL else "NULL"
c.load(transformers=f"transformer_id,feeder,kva,weather_zone\nt5,oak,50,{zone}")
code, body = c.upload("weather", weather="zone,time,temp_c\n" + "".join(f"{zone},{iso(START + h * 3600)},-10\n" for h in range(-30, 48)))
say(code, body)
row = c.get("/v1/heating?transformer=t5")[0]
verdict(
    code == 200 and row["proposed_limit_kw"] == row["nameplate_kw"],
    f"the import gave {code}; the transformer has weather: {row['proposed_limit_kw'] != row['nameplate_kw']}",
)
