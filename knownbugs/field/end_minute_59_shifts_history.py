#!/usr/bin/env python3
"""A meter export ends each hour at its last minute (00:00 to 00:59), and the devices' history ends it on the hour.
Each device's reading is paired with the meter's next hour, so a sound history is set aside, as being an hour out.
Expected: it is read like one that ends at 01:00 or 00:59:59, or is refused with the line.
With --control the meter's hours end at 00:59:59."""

from _field import *

c = Cluster(servers=1)
street(c)
steady_weather(c, 16)
r = random.Random(1)
meters, devices = "transformer_id,interval_end,load_kw\n", "device_id,interval_end,power_kw,indoor_c\n"
for hour in range(1 - 14 * 24, 1):
    end = START + hour * 3600
    usual = {17: 2.6, 18: 2.0, 22: 0.4, 23: 0.6}.get((end // 3600 - 1) % 24, 1.2)
    total = 16 + r.gauss(0, 0.5)
    for i in range(20):
        kw = usual + r.uniform(-0.3, 0.3)
        total += kw
        devices += f"d{i},{iso(end)},{kw:.2f},21\n"
    meters += f"t0,{iso(end - (1 if CONTROL else 60))},{total:.2f}\n"
code, answer = c.upload("history", meter_history=meters, device_history=devices)
if code == 400 and not CONTROL:
    verdict(False, f"refused: {answer}")
assert code == 200, answer
c.go()
c.wait(2)
say(c.cli("quality")[1])
verdict(answer.get("skipped", 0) > 10, f"{answer.get('skipped', 0)} of 336 meter readings were not used: {answer.get('unused')}")
