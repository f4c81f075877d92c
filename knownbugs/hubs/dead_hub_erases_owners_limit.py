"""A battery's owner has limited its charging to 2 kW for good. The hub holds it in a cut, and dies.
Expected: every order is "safe if it is the last", and "It keeps within any limits that its owner sets". With --control the hub dies after the cut."""

from _hubs import *
from _inverter import IN, MODE, Inverter

h, v = House(5, 10), Inverter()
v.storage[MODE], v.storage[IN] = 1, 4000
h.init("--sunspec", v.address)
h.pair("Battery")
h.run()
h.reporting()
h.cut()
need(30, lambda: v.watts() <= 0, "the battery is held")
if CONTROL:
    h.release()
time.sleep(10)
h.crash()
time.sleep(75)
verdict(v.watts() > 2000, f"limited to 2000 W, it charges at {v.watts()} W, with StorCtl_Mod {v.storage[MODE]}")
