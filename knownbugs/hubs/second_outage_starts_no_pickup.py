"""A 10 kW heater behind a hub has a pickup schedule that is valid for 36 hours. Power fails and returns, and the internet stays down.
The hub follows the schedule to its end, which here takes a minute. Then power fails and returns again, as in rotating outages.
Expected: "A second outage starts the schedule again", with no clock or link, so the heater waits for its turn.
With --control the internet returns between the outages."""

from _hubs import *

h, a = living_room(room=19.8)
h.power_on()
h.reporting()
h.next_report()
h.offer(pickup=(1, 20, 40, 1))
time.sleep(12)
h.online = False
h.power_cut()
need(30, lambda: a.setpoint() == 19, "the heater waits after the first outage")
need(90, lambda: a.setpoint() == 21, "the schedule has ended")
h.online = CONTROL
time.sleep(45)
h.online = False
h.power_cut()
waits = within(30, lambda: a.setpoint() == 19)
verdict(
    not waits, f"after the second outage the thermostat is at {a.setpoint()} °C in a room of 19.8, where its schedule has it wait at 19; {h.status()[:100]}"
)
