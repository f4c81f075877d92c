"""An empty car is due in two hours by `ready-by`, so it charges whatever its cap. Its plan has a pickup schedule with turns from the third hour, as cars get.
Power flickers, the hub's computer reboots, and the internet stays down.
Expected: the car goes on charging. The rule Deadline "takes no clock", and the hub had stored that the car was already short of time.
With --control the internet stays up."""

from _hubs import *

h, c = garage(Prompt, due_in_hours=2)
h.power_on()
h.reporting()
h.offer([(0, 0), (60, FREE)], 60, pickup=(120, 20, 40, 300))
need(40, lambda: h.report["mode"] == FLOOR and c.watts() == 7200, "the car charges for its deadline")
time.sleep(12)
h.online = CONTROL
h.power_cut()
need(30, lambda: c.connections > 1, "the charger is back")
time.sleep(25)
before = c.wh
time.sleep(60)
kw = (c.wh - before) * 0.06
verdict(kw < 6, f"a car that is due in 2 hours and needs 5½ drew {kw:.1f} kW of 7.2 after the reboot; {h.status()[:100]}")
