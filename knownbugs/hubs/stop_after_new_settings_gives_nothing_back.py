"""A hub holds two thermostats. One stops answering and is unpaired, and three seconds later the hub is stopped.
Expected: the other thermostat gets its resident's 21 °C back. With --control the hub is stopped after `unpair` has returned."""

from _hubs import *

h, a = living_room()
h.must("pair", a.thermostat("climate.attic"), "--id", "d1", "--kw", 2, "--kind", "resistance", "--password-file", h.password)
h.run()
h.reporting()
h.offer([(0, 0), (120, FREE)], 120)
need(40, lambda: a.setpoint() == a.setpoint("climate.attic") == 19, "both are held")
time.sleep(15)
a.set("climate.attic", "unavailable")
unpairing = subprocess.Popen(**h.command("unpair", "d1"), stderr=subprocess.DEVNULL)
h.children.append(unpairing)
if CONTROL:
    unpairing.wait()
time.sleep(3)
code = h.stop()
verdict(a.setpoint() != 21, f"the hub exited with {code}, and left the sound thermostat at {a.setpoint()} °C")
