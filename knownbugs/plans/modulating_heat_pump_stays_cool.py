#!/usr/bin/env python3
"""Inverter heat pumps draw what the house loses, plus 1.2 kW for each degree that it is short, up to 3 kW or their cap. They report true watts, and are cut for two hours.
Left alone they would be within about 0.1 C five hours later. Are they warm nine hours after the cut, as on-off heat pumps are?"""

from _field import *


class Inverter(Heater):
    def step(h, now, seconds, outdoor):
        h.read(now)
        cap = ([-1] + [w for m, w in h.caps if m * 60 <= now])[-1]
        h.floor = cap >= 0 and h.indoor < h.setpoint - (2.2 if h.floor else 2.5)
        h.power = max(0, min(3000 if cap < 0 or h.floor else min(cap, 3000), h.loss * (h.setpoint - outdoor - 3) / 0.0024 + 1200 * (h.setpoint - h.indoor)))
        h.indoor += (h.power * 0.0024 - h.loss * (h.indoor - outdoor - 3)) * seconds / 3600 / h.capacity
        h.drawn += h.power * seconds / 3600
        h.seq += 1
        r = {
            1: h.seq,
            2: now * 1000,
            3: h.held,
            5: 2 if h.floor else int(cap >= 0),
            6: zig(h.power),
            7: h.drawn,
            9: zig(h.indoor * 100),
            10: zig(h.setpoint * 100),
        }
        h.sock.sendall(packet(0x30, text(f"v1/{h.name}/up") + b"\0" + encode(r.items())))


def attempt():
    c = Cluster("2027-01-18T14:00:00-05:00", speed=320)
    names = ["on_off", "inverter"]
    ids = c.enrol(names, kva=75, feeder=lambda t: t)
    history(c, ids, 8)
    street = Street(c, ids, other_kw=8)
    for h in street.heaters[20:]:
        h.__class__ = Inverter
    street.run()
    c.go()
    c.until(100)
    for t in names:
        c.call(120, 120, 1.0, scope=[t])
    c.until(780)
    assert street.loads["inverter"][-1][0] > 770, "the devices stopped"
    short = {t: sum(21 - h.indoor for h in street.heaters if h.transformer == t) / 20 for t in names}
    for t in names:
        held = sum(bool(h.caps) and h.caps[-1][0] * 60 > c.now() for h in street.heaters if h.transformer == t)
        print(f"{t}: nine hours after the cut, {short[t]:.2f} C short, and {held} of 20 still held; peak since the cut {street.peak(t, 240):.0f} kW of 73.5")
    return short["inverter"] > 0.35, f"{short['inverter']:.2f} C short nine hours after the cut, against {short['on_off']:.2f}; alarms {c.alarms()}"


try:
    result = attempt()
except (Exception, SystemExit) as trouble:
    print("could not finish:", repr(trouble))
    sys.exit(2)
verdict(*result)
