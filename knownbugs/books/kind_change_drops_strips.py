#!/usr/bin/env python3
"""A blank cell or an absent column keeps its value, and an import that takes strips_kw to 0 needs confirming.
A device has 10 kW of strips and was entered as a furnace. A file with the columns device_id and kind corrects it to heat_pump.
Expected: the strips stay, or the import is refused. With --control the file corrects rated_kw instead."""

from _books import *

c = office()
c.load(homes="home_id,transformer_id,medical\nh20,t0,no", devices="device_id,home_id,kind,rated_kw,strips_kw\nd20,h20,furnace,3,10")
code, body = c.upload("fleet", devices="device_id,rated_kw\nd20,2.5" if CONTROL else "device_id,kind\nd20,heat_pump")
say(code, body)
strips = c.listed("devices", "device_id")["d20"]["strips_kw"]
verdict(strips != 10, f"the import gave {code}, and the device has {strips} kW of strips")
