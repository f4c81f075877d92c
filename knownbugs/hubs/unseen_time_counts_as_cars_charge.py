"""An empty car is due in ten hours, at a charger with no meter. A plan holds it for six, so its profile ends after 3½, in time for 40 kWh.
The hub is dead for the first three hours, which the script skips by its computer's uptime. The charger keeps to its profile, and the car draws nothing.
Expected: the car is still offered 40 kWh by its deadline. With --control the hub is dead for a moment."""

from _hubs import *


class Meterless(Charger):
    def tell_meter(c, context):
        pass

    def answer(c, action, p):
        if p.get("requestedMessage") == "MeterValues":
            spawn(c.tell_status)
            time.sleep(0.5)
        return super().answer(action, p)


h, c = garage(Meterless, due_in_hours=10)
due = time.time() + 10 * 3600
h.power_on()
h.reporting()
need(30, lambda: h.report["power"] == 7200, "the car charges")
h.offer([(0, 0), (360, FREE)], 180)
need(30, lambda: c.watts() == 0, "the car is paused")
h.next_report()
h.crash()
h.skipped = 0 if CONTROL else 3 * 3600
h.run()
h.next_report()
time.sleep(5)
needs = h.next_report()["needs"]
kwh = offered_kwh(c, h.now(), due)
verdict(kwh < 39, f"a car that has drawn {(c.wh - c.began) / 1000:.1f} kWh is said to need {needs / 1000:.1f}, and is offered {kwh:.1f} of 40 by its deadline")
