#!/usr/bin/env python3
"""A number that could be read in two ways is refused. A file with tabs and decimal commas, as a German spreadsheet saves it, has `3.500` under `Rated (W)` and `7,5` under `Strips (kW)`.
Expected: refused, or 3.5 kW. With --control the same file has semicolons."""

from _books import *

c = office()
text = "device_id\tRated (W)\tStrips (kW)\nd1\t3.500\t7,5\n"
code, body = c.upload("fleet", devices=text.replace("\t", ";") if CONTROL else text)
say(code, body)
rated = c.listed("devices", "device_id")["d1"]["rated_kw"]
verdict(code == 200 and rated != 3.5, f"the import gave {code}, and the heat pump is rated {rated} kW")
