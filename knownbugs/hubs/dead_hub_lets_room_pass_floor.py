"""A weak heat pump with strips is held, and its hub dies. Its room cools even with the compressor on, until the thermostat starts the strips, 1.5 °C under its setpoint.
The room is sped up to a degree a minute. Expected: it stays within 0.3 °C of its floor of 18.5. With --control the hub lives."""

from _hubs import *

h = House(3)
a = Assistant(h)
h.pair(a.thermostat(room=20.8), "--kind", "heat_pump", "--strips-kw", 10)
h.run()
h.reporting()
h.offer([(0, 0), (120, FREE)], 120)
within(30, lambda: a.setpoint() < 21)
time.sleep(15)
if not CONTROL:
    h.crash()
room, left = 19.2, a.setpoint()
while room > a.setpoint() - 1.5:
    room = round(room - 0.05, 2)
    a.set("climate.room", current_temperature=room)
    time.sleep(3)
verdict(room < 18.2, f"held at {left} °C, the room fell to {room} before the strips started; its floor is 18.5")
