"""A heater behind a hub is in a pickup, and waits 20 minutes for its turn. A new plan renews its schedule for the next outage, with other turns, and takes over nothing. The hub then crashes and restarts.
Expected: it goes on waiting. The schedule that began "outlasts a crash of the hub", and the ledger has room only for its turns. With --control the hub does not crash."""

from _hubs import *

h, a = living_room(room=19.8)
h.power_on()
h.reporting()
h.next_report()
h.offer(pickup=(20, 20, 40, 300))
h.power_cut()
need(30, lambda: a.setpoint() == 19, "the heater waits")
h.next_report()
h.offer(pickup=(0, 20, 40, 300))
time.sleep(10)
if not CONTROL:
    h.crash()
    h.run()
time.sleep(20)
verdict(a.setpoint() != 19, f"in the second minute of a wait of 20, the thermostat is at {a.setpoint()} °C, and the heater draws {h.next_report()['power']} W")
