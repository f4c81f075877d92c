"""A battery inverter with SunSpec's models 1, 103, 124 and 203, over Modbus TCP. Its own programme charges at 4 kW."""

from _public import *


def text(s, n):
    return list(struct.unpack(f">{n}H", s.encode().ljust(2 * n, b"\0")))


MODE, CHARGE, OUT, IN, REVERT = 3, 6, 10, 11, 13


class Inverter:
    wish, load, more = 4000, 1500, ()

    def __init__(v):
        v.storage = [5000, 100, 100, 0, 0xFFFF, 2000, 6000, 0xFFFF, 0xFFFF, 3, 10000, 10000, 0, 0, 0, 1, 0, 0, 0, -2, -2, 0, 0, -2]
        v.written, v.open = time.time(), []
        v.listen()

    def listen(v):
        v.listener = socket.create_server(("127.0.0.1", 0))
        v.address = f"127.0.0.1:{v.listener.getsockname()[1]}"
        spawn(v.accept, v.listener)

    def leave(v):
        for s in [v.listener, *v.open]:
            try:
                s.shutdown(socket.SHUT_RDWR)
                s.close()
            except OSError:
                pass

    def accept(v, listener):
        try:
            while True:
                v.open.append(listener.accept()[0])
                spawn(v.serve, v.open[-1])
        except OSError:
            pass

    def watts(v):
        s = v.storage
        rate = lambda i: (s[i] - (s[i] > 32767) * 65536) / 2
        if s[REVERT] and time.time() - v.written > s[REVERT]:
            s[MODE] = 0
        return int(max(min(v.wish, rate(IN) if s[MODE] & 1 else 5000), -rate(OUT) if s[MODE] & 2 else -5000))

    def registers(v):
        inverter, meter = [0] * 50, [0] * 105
        inverter[12], meter[16] = -v.watts(), v.load + v.watts()
        out = text("SunS", 2)
        for id, block in (
            (1, text("Test", 16) + text("Inverter", 32) + text("Battery", 16) + [1]),
            (103, inverter),
            *v.more,
            (124, v.storage),
            (203, meter),
            (0xFFFF, []),
        ):
            if id == 124:
                v.start = 40000 + len(out) + 2
            out += [id, len(block), *block]
        return [x & 0xFFFF for x in out]

    def serve(v, s):
        try:
            while True:
                head = exactly(s, 7)
                pdu = exactly(s, struct.unpack(">H", head[4:6])[0] - 1)
                code, at, n = struct.unpack(">BHH", pdu[:5])
                every = v.registers()
                if code == 6:
                    values, n = [n], 1
                if code == 16:
                    values = struct.unpack(f">{n}H", pdu[6:])
                if at < 40000 or at + n > 40000 + len(every):
                    answer = bytes([code | 128, 2])
                elif code == 3:
                    answer = struct.pack(f">BB{n}H", 3, 2 * n, *every[at - 40000 : at - 40000 + n])
                else:
                    v.storage[at - v.start : at - v.start + n], v.written, answer = values, time.time(), pdu[:5]
                s.sendall(head[:4] + struct.pack(">HB", len(answer) + 1, head[6]) + answer)
        except OSError:
            pass
