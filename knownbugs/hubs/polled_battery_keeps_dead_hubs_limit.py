"""A Fronius inverter restarts its revert timer at any Modbus message, and another program reads it every second. The hub has its battery supply the home, and dies.
Expected: "The battery's own programme returns in a minute", or the hub refuses to pair or to force it. With --control nothing else reads it."""

from _hubs import *
from _inverter import Inverter, text


class Fronius(Inverter):
    def registers(v):
        every = super().registers()
        v.written = time.time()
        every[4:20] = text("Fronius", 16)
        return every


def poll():
    with socket.create_connection(v.listener.getsockname()) as s:
        while True:
            s.sendall(struct.pack(">HHHBBHH", 1, 0, 6, 1, 3, 40000, 2))
            s.recv(64)
            time.sleep(1)


h, v = House(5, 10), Fronius()
h.init("--sunspec", v.address)
if not CONTROL:
    spawn(poll)
code, said = h.hub(*h.pairing(v.address + "/1/200"))
if code:
    verdict(False, "it is refused: " + said)
h.run()
h.reporting()
h.cut(60, discharge=[(0, 3000), (60, FREE)])
h.adopted()
within(30, lambda: v.watts() < 0)
h.crash()
v.load = 200
time.sleep(100)
verdict(v.watts() != v.wish, f"100 s after the hub died, the battery draws {v.watts()} W in a home that needs 200, where its own programme would draw {v.wish}")
