"""An installer pairs a thermostat while the gateway is slow to answer, which takes up to ten seconds. Meanwhile `ready-by` says that the car is due in two hours, and is confirmed.
Expected: the deadline stands, so the car charges through a cut. With --control `ready-by` comes after the pairing."""

from _hubs import *

h, c = garage()
a = Assistant(h)
a.thermostat()
h.run()
h.reporting()
need(30, lambda: h.report["power"] == 7200, "the car charges")
h.lag = 6
pairing = subprocess.Popen(
    **h.command("pair", "climate.room", "--id", "d1", "--kw", 2, "--kind", "resistance", "--password-file", h.password), stdout=subprocess.DEVNULL
)
h.children.append(pairing)
pairing.wait() if CONTROL else time.sleep(3)
code, said = h.hub("ready-by", "d0", hm(time.time() + 7200))
pairing.wait()
h.lag = 0
if code:
    verdict(False, "ready-by was refused: " + said)
h.hub("unpair", "d1")
time.sleep(10)
h.next_report()
h.offer([(0, 0), (120, FREE)], 120)
time.sleep(25)
due = h.next_report()["due"] - h.minute()
verdict(not c.watts(), f'after "{said}", it is due in {due} minutes, and draws {c.watts():.0f} W in a cut')
