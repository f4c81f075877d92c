#!/usr/bin/env python3
"""A battery's owner has limited its charging to 40%, which is 2 kW, in SunSpec's storage model. It is held in a cut, and released.
Expected: it charges at 2 kW again, and still does after the hub's revert timer would have run out. With --control there is no cut."""

from _inverter import *

h, v = Home(5, 10), Inverter()
v.storage[MODE], v.storage[IN] = 3, 4000
h.init("--sunspec", v.address)
h.pair("Battery")
h.run()
h.reporting()
assert v.watts() == 2000
if not CONTROL:
    h.cut()
    need(30, lambda: v.watts() <= 0, "the battery is held")
    time.sleep(5)
    h.release()
time.sleep(75)
verdict(
    v.watts() != 2000,
    f"it charges at {v.watts()} W, with StorCtl_Mod {v.storage[MODE]}, InWRte {v.storage[IN] / 100:g}% and a revert timer of {v.storage[REVERT]} s; "
    + h.hub("unpair", "d0")[1],
)
