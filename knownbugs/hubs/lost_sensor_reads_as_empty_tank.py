"""A full water heater behind a hub is in a cut, and nobody uses hot water. Its temperature sensor then goes unavailable in Home Assistant for under three minutes. Its meter shows 0 W throughout.
Expected: no credit, since it would have drawn nothing anyway: "no reduction is claimed on a guess". With --control the sensor goes on working."""

from _street import *


class Cellar(Hubbed):
    def pairing(h, name, *a):
        return "pair", name, "--id", "tank", "--kw", 4.5, "--capacity-kwh", 13, "--password-file", h.password, *a


c = Servers(speed=30)
f = Town(c, per_feeder=1, kva=100)
h = Cellar(c, f)
a = Assistant(h)
a.set("sensor.power", "0", unit_of_measurement="W")
c.load(
    "?confirm=true",
    homes="home_id,transformer_id,medical\ncellar,t0,no",
    devices="device_id,home_id,kind,rated_kw,capacity_kwh\ntank,cellar,water_heater,4.5,13",
)
c.upload(
    "history", device_history="device_id,interval_end,power_kw\n" + "".join(f"tank,{iso(START - 3600 * i)},{0.3 + i * 7 % 5 / 10:.1f}\n" for i in range(168))
)
h.password = h.file("password", c.ok("POST", "/v1/credentials", dict(devices=["tank"]))[0]["password"])
h.pair(*a.tank(60), "--power-sensor", "sensor.power")
start = call(c, h, 60, 6)
h.stop()
c.until(start - 25)
pace(c, 1)
h.run()
h.in_touch()
c.until(start + 5)
if not CONTROL:
    a.set("sensor.water", "unavailable")
c.until(start + 140)
row = c.rows()["cellar"]
say(show(row))
verdict(
    row["baseline_kwh"] > 0.05,
    f"in two minutes its baseline is {row['baseline_kwh']:.3f} kWh and its credit {row['reduction_kwh']:.3f}; flat out it could draw 0.150; "
    f"{len(c.record(home='cellar', kind='floor_run'))} floor runs are recorded",
)
