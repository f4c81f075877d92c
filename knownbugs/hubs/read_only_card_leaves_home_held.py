"""A thermostat is held at 19 °C by a plan that ends in two minutes. The hub restarts with its folder read-only, as a memory card is after an error. All its files are sound.
Expected: "If storage fails, go on heating and say so in fault. A device that cannot save follows the plan that it has", so the 21 °C return.
The hub is started again whenever it exits, as its service does. With --control the folder can be written."""

from _hubs import *

h, a = living_room()
h.run()
h.reporting()
end = (h.minute() + 2) * 60
h.offer([(0, 0), (2, FREE)], 2)
need(30, lambda: a.setpoint() == 19, "the thermostat is held")
time.sleep(15)
h.crash()
starts = 0
folder = h.tmp + "/hub"
while time.time() < end + 45 and a.setpoint() != 21:
    if h.process.poll() is not None:
        starts += 1
        h.run("" if CONTROL else f"mount --bind {folder} {folder} && mount -o remount,bind,ro {folder} && ")
    time.sleep(2)
verdict(
    a.setpoint() != 21,
    f"after its plan the thermostat is at {a.setpoint()} °C; the hub was started {starts} times, and last said: {h.log().splitlines()[-1].replace(h.tmp, '')[-90:]}",
)
