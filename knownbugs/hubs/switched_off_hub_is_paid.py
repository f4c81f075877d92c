"""A resident shuts the hub's computer down before a cut of an hour, and starts it again afterwards. The heat pump, which has no energy counter, runs as usual meanwhile.
Expected: no credit. "Time that the hub did not see counts at full power", "so that no reduction is claimed on a guess".
With --control only the hub is stopped, and its computer stays up."""

from _street import *

c, f, h, a, start = street(speed=40, notice=18)
end = start + 3600
h.crash()
h.run()
h.in_touch()
time.sleep(11)
h.stop()
if c.now() > start or a.setpoint() != 21:
    raise RuntimeError("the hub was not stopped before the cut")
c.until(end + 120)
h.run() if CONTROL else h.power_on()
h.in_touch()
time.sleep(35)
rows = c.rows()
row = rows.pop("h0")
say(show(row))
verdict(
    row["reduction_kwh"] > 0.2,
    f"a home that was never held is credited with {row['reduction_kwh']:.2f} kWh, and is said to have drawn {row['actual_kwh']:.2f}; "
    f"its neighbours, which were held, get {sum(r['reduction_kwh'] for r in rows.values()) / len(rows):.2f}",
)
