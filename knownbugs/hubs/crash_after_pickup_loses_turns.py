"""After an outage, a hub has no internet and no clock. Its pickup ends, and the heater goes on with those turns. The hub then crashes, and the room is a degree cold.
Expected (protocol.md): the turns go on, and a cold room heats between them. With --control there is no crash."""

from _hubs import *

h, a = living_room()
h.run()
h.reporting()
h.offer([(0, 0), (120, FREE)], 120, fallback=(60, 10, 60, 600), pickup=(1, 1, 2, 2))
need(30, lambda: a.setpoint() == 19, "the room is held")
h.online = False
h.crash()
h.boot, h.booted = rid(), h.now() - 105
h.run()
time.sleep(90)
if not CONTROL:
    h.crash()
    h.run()
time.sleep(15)
a.set("climate.room", current_temperature=20.0)
heats = within(120, lambda: a.setpoint() == 21)
verdict(not heats, f"with the room at 20 °C and a turn due, the thermostat is at {a.setpoint()}; {h.status()}")
