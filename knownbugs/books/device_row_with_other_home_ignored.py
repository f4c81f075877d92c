#!/usr/bin/env python3
"""A row that gives an enrolled device another home is refused only if its status is `active`. Otherwise it is counted as unchanged, and nothing of it is done.
d1 is in h1. One file gives it a rating of 7 kW with home h2; another removes d3 with home h2.
Expected: each is refused, or carried out. With --control the rows name the right homes."""

from _books import *

c = office()
a = c.upload("fleet", devices=f"device_id,home_id,kind,rated_kw\nd1,{'h1' if CONTROL else 'h2'},heat_pump,7")
say(a)
b = c.upload("fleet", devices=f"device_id,home_id,status\nd3,{'h3' if CONTROL else 'h2'},removed")
say(b)
devices = c.listed("devices", "device_id")
say(devices["d1"], devices["d3"])
lost = [
    what
    for what, bad in (("the rating", a[0] == 200 and devices["d1"]["rated_kw"] != 7), ("the removal", b[0] == 200 and devices["d3"]["status"] != "removed"))
    if bad
]
verdict(lost, f"accepted and not carried out: {lost}")
