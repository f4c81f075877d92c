"""A thermostat is held at 19 °C, with its resident's setting at 21 and its floor at 18.5. The hub crashes, and one byte of the file that has the resident's setting is damaged.
Expected: the thermostat is never set under its floor, and either gets its 21 °C back after the plan or is reported with a fault.
With --control the file is left alone."""

from _hubs import *

h, a = living_room()
h.run()
h.reporting()
h.offer([(0, 0), (120, FREE)], 120)
need(30, lambda: a.setpoint() == 19, "the thermostat is held")
time.sleep(15)
h.crash()
if not CONTROL:
    with open(h.tmp + "/hub/devices/d0.kept", "r+b") as f:
        f.seek(1)
        f.write(b"\0")
h.run()
h.next_report()
time.sleep(20)
fault, status = h.next_report()["fault"], h.status()
h.send_plan([])
within(30, lambda: a.setpoint() == 21)
lowest = min(order["temperature"] for order in a.orders)
verdict(
    lowest < 18.5 or a.setpoint() != 21 and not fault,
    f"the lowest setpoint was {lowest} °C, with a floor of 18.5; after the release it is {a.setpoint()}; fault {fault}; {status[:110]}",
)
