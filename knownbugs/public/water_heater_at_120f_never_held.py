#!/usr/bin/env python3
"""A water heater in Home Assistant has the usual factory setting, 120 °F. It is paired with --hot-c 49, and nothing else that is optional. A cut finds it heating, above its floor.
Expected: it is held, or pairing refuses what cannot work, or its floor is reported so that no cut is counted on. With --control it is set to 140 °F."""

from _assistant import *

own, hot, water = (140, 60, 126) if CONTROL else (120, 49, 117)
h = Home(4.5, 9)
a = Assistant("water_heater.tank", "electric", supported_features=3, temperature=own, current_temperature=own - 14, min_temp=95, max_temp=150)
a.unit = "°F"
a.join(h)
code, text = h.hub(*h.pairing(a.id, "--hot-c", hot))
if code:
    assert not CONTROL and ("restarts-at-c" in text or "hot-c" in text), text
    verdict(False, "pairing is refused: " + text)
h.run()
h.reporting()
a.attributes = dict(a.attributes, current_temperature=water)
time.sleep(5)
h.cut()
h.adopted()
heats = lambda: a.attributes["temperature"] > water
within(110, lambda: not heats())
r = h.next_report()
verdict(
    heats() and (r["fault"] or r["stored"] > r["reserve"]),
    f"it got {len(a.orders)} orders and {'heats' if heats() else 'rests'}, with {r['stored']} Wh reported over a floor of {r['reserve']}; {h.status()}",
)
