"""An empty charger with an energy register is held. Its hub is dead for 150 s, in which nothing is drawn.
The charger keeps to the standard: it answers a TriggerMessage first, and then sends its meter's values, here 0.3 s later.
Expected: the total rises by no more than the 100 Wh that a crash may add. Unseen time counts at full power "unless the device has an energy counter".
With --control the hub stays up."""

from _hubs import *


class Box(Charger):
    def plugged(c):
        c.idle = "Available"

    def triggered(c, what):
        if what == "MeterValues":
            threading.Timer(0.3, super().triggered, [what]).start()
        else:
            super().triggered(what)


h, c = garage(Box)
h.run()
h.reporting()
h.offer([(0, 0), (120, FREE)], 120)
time.sleep(5)
before = h.next_report()["drawn"]
if not CONTROL:
    h.crash()
time.sleep(150)
if not CONTROL:
    h.run()
h.next_report()
time.sleep(5)
drawn = h.next_report()["drawn"] - before
verdict(drawn > 150, f"the charger's register did not move, and the hub reported {drawn} Wh")
