#!/usr/bin/env python3
"""The proposed rating goes by the warmest temperature from 24 hours ago to 24 hours ahead, and is the nameplate with no weather.
The only weather ever imported is a day at -25 C, six weeks ago. Expected: the nameplate, 49 kW. With --control no weather is imported."""

from _books import *

c = office()
if not CONTROL:
    need(
        c.upload("weather", weather="time,temp_c\n" + "".join(f"{iso(START - 42 * 86400 + h * 3600)},-25\n" for h in range(24)))[0] == 200,
        "the weather is taken",
    )
c.wait(0.05)
row = c.get("/v1/heating?transformer=t0")[0]
say(row)
verdict(row["proposed_limit_kw"] > row["nameplate_kw"], f"{row['proposed_limit_kw']} kW is proposed for a nameplate of {row['nameplate_kw']} kW")
