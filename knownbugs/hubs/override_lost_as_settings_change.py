"""A hub with many devices takes up a new setting. While it starts its devices afresh, `override` frees the first, and is confirmed. To hit that moment the hub is paused for a second.
Expected: the thermostat gets its resident's 21 °C back. With --control the override comes three seconds later."""

from _hubs import *

h, a = living_room()
h.init("--ocpp", f"127.0.0.1:{spare_port()}")
for i in range(1, 60):
    h.must("pair", f"BOX{i}", "--charger", "--id", f"d{i}", "--kw", 7.2, "--password-file", h.password)
h.run()
h.reporting()
h.offer([(0, 0), (120, FREE)], 120)
need(30, lambda: a.setpoint() == 19, "the thermostat is held")
time.sleep(15)
written = lambda: os.stat(h.tmp + "/hub/devices/d0.memory").st_mtime_ns
before, end = written(), time.time() + 5
h.must("ready-by", "d1", "07:00")
while written() == before and time.time() < end:
    pass
if CONTROL:
    time.sleep(3)
h.process.send_signal(signal.SIGSTOP)
threading.Timer(1, h.process.send_signal, [signal.SIGCONT]).start()
code, said = h.hub("override", "d0")
within(30, lambda: a.setpoint() == 21)
verdict(code == 0 and a.setpoint() != 21, f'after "{said}" the thermostat is at {a.setpoint()} °C, in mode {h.next_report()["mode"]}')
