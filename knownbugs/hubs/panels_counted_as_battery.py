"""A hybrid inverter has neither model 160 nor 802. Its battery rests, as model 124's ChaSt says, while its panels give 3 kW.
Expected: the hub refuses to pair it, or reports no supply. With --control it is night."""

from _hubs import *
from _inverter import Inverter


class Hybrid(Inverter):
    wish, panels = 0, 0 if CONTROL else 3000

    def watts(v):
        v.storage[9] = 6
        return super().watts() - v.panels


h, v = House(5, 10), Hybrid()
h.init("--sunspec", v.address)
code, said = h.hub(*h.pairing(v.address + "/1/200"))
if code:
    verdict(False, "it is refused: " + said)
h.run()
h.reporting()
time.sleep(20)
power = h.next_report()["power"]
verdict(power < -100, f"the battery rests, and is reported to draw {power} W")
