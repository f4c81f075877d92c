"""Two minutes into a cut of an hour, a resident stops the hub for good. It gives the thermostat back, and tells the dispatcher that the device is free.
Expected: the home earns next to nothing, as after an override. With --control the resident overrides first."""

from _street import *

c, f, h, a, start = street(speed=30, notice=8)
end = start + 3600
c.until(start + 30)
h.crash()
h.run()
h.in_touch()
need(10, lambda: a.setpoint() < 21, "the thermostat is held")
a.set("climate.room", current_temperature=20.4)
if CONTROL:
    h.must("override", "h0-heat")
    time.sleep(1.5)
h.stop()
held = (c.now() - start) / 60
need(5, lambda: a.setpoint() == 21, "the thermostat is given back")
c.until(end + 300)
rows = c.rows()
row = rows.pop("h0")
say(show(row))
usual = sum(r["reduction_kwh"] for r in rows.values()) / len(rows)
verdict(
    row["reduction_kwh"] > usual / 2,
    f"a home that was held for {held:.0f} minutes of 60 is credited with {row['reduction_kwh']:.2f} kWh, and its neighbours with {usual:.2f}",
)
