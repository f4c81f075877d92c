"""A hub's computer has no real-time clock, and starts three hours behind. It has the dispatcher's time, and pauses a car for a two-hour cut.
A time service then puts the computer's clock right. The charger sets its own clock from each answer to a Heartbeat, as the standard asks.
Expected: the car stays paused. With --control the computer's clock stays behind. Linux on x86-64 only."""

from _hubs import *
import wallclock

h, c = garage(Clocked)
command = h.command("run")
h.process = wallclock.spawn(command.pop("args"), -3 * 3600, **command, stderr=subprocess.DEVNULL)
h.children.append(h.process)
h.reporting()
need(30, lambda: h.report["power"] == 7200, "the car charges")
h.offer([(0, 0), (120, FREE)], 120)
need(40, lambda: c.watts() == 0, "the car is paused")
time.sleep(5)
if not CONTROL:
    wallclock.skew(h.process.pid, 0)
time.sleep(10)
c.tell("Heartbeat")
time.sleep(10)
before = c.wh
time.sleep(120)
kw = (c.wh - before) * 0.03
verdict(kw > 1, f"under a cap of 0 the car drew {kw:.1f} kW for two minutes, and its charger's clock is {c.ahead / 3600:+.1f} h out; {h.status()[:150]}")
