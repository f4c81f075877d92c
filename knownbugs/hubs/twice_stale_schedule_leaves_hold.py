"""The hub's order moves a thermostat from Schedule to Manual. In the cut, Home Assistant shows Schedule at 21 °C for 75 s and then Manual at 19 °C, twice over.
Expected: its resident gets 21 °C back. With --control that happens once."""

from _hubs import *


class Scheduled(Assistant):
    def service(a, id: str, name: str, data: dict) -> None:
        a.set(id, **data, **(dict(temperature=21) if name == "set_preset_mode" else dict(preset_mode="manual")))


h, a = living_room(Scheduled)
a.set("climate.room", preset_mode="schedule")
h.run()
h.reporting()
h.cut()
need(30, lambda: a.setpoint() == 19, "the room is held")
time.sleep(20)
for _ in range(1 if CONTROL else 2):
    a.set("climate.room", preset_mode="schedule", temperature=21)
    time.sleep(75)
    a.set("climate.room", preset_mode="manual", temperature=19)
    time.sleep(5)
time.sleep(15)
h.release()
back = within(40, lambda: a.setpoint() == 21)
verdict(not back, f"after the cut it is at {a.setpoint()} °C; orders: {a.orders}; {h.status()}")
