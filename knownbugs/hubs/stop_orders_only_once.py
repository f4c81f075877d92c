"""A held thermostat's hub is stopped. Home Assistant fails the first order that would give the resident's 21 °C back, and would take the next.
Expected: the hub, which has ten seconds and knows that the order failed, tries again. It "puts it back when the hold ends or the hub is stopped".
With --control no order fails."""

from _hubs import *


class Flaky(Assistant):
    fails = 0

    def service(a, *order):
        if not a.fails:
            return super().service(*order)
        a.fails -= 1
        return 500


h, a = living_room(Flaky)
h.run()
h.reporting()
h.offer([(0, 0), (120, FREE)], 120)
need(30, lambda: a.setpoint() == 19, "the thermostat is held")
time.sleep(15)
a.fails, before, began = int(not CONTROL), len(a.orders), time.time()
code = h.stop()
verdict(
    a.setpoint() != 21,
    f"the hub sent {len(a.orders) - before} order in {time.time() - began:.0f} s, exited with {code}, and left the thermostat at {a.setpoint()} °C",
)
