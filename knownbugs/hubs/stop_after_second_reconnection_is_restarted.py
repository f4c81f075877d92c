"""A paused charger loses its Wi-Fi, and its resident stops the session. The link returns for two seconds, and for good after the cut. The charger retries its queued
StopTransaction 30 s after connecting. Expected: "A session that a resident stops stays stopped". With --control the link returns only once."""

from _hubs import *

h, c = garage()
h.run()
h.reporting()
need(30, lambda: c.watts() > 0, "the car charges")
h.cut()
need(30, lambda: c.watts() == 0, "it is paused")
time.sleep(20)
port, nowhere = c.port, spare_port()


def link(up: bool) -> None:
    c.port = port if up else nowhere
    if not up:
        c.sock.shutdown(socket.SHUT_RDWR)
    need(30, lambda: bool(c.sock) == up, "the link has changed")


link(False)
time.sleep(10)
c.session, c.idle, stopped = False, "Finishing", iso(time.time())
if not CONTROL:
    link(True)
    time.sleep(2)
    link(False)
time.sleep(85)
h.send_plan([])
link(True)
time.sleep(30)
c.tell("StopTransaction", transactionId=c.transaction, meterStop=int(c.wh), timestamp=stopped, reason="Local")
h.adopted()
time.sleep(20)
verdict(c.session, f"the car draws {c.watts()} W, after {c.calls.count('RemoteStartTransaction')} RemoteStartTransaction")
