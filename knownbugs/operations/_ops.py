"""Shared by the scripts in this folder: devices that send their plans back."""

from common import *

CONTROL = "--control" in sys.argv


def change(c, event, on=None, **what):
    return c.api("POST", f"/v1/events/{event}/changes", dict(request_id=rid(), **what), on=on)


class Returning(Homes):
    """Devices that answer ask_plan with the plan that they hold, as package device does. d.answers = False ignores the question, which also conforms."""

    def read(f, d):
        if not hasattr(d, "raw"):
            d.raw = {}
        try:
            while True:
                got = d.sock.recv(65536)
                if not got:
                    f.drop(d)
                    break
                d.buf += got
        except (ssl.SSLWantReadError, BlockingIOError):
            pass
        except (OSError, AttributeError):
            f.drop(d)
        while len(d.buf) >= 2:
            try:
                n, i = rv(d.buf, 1)
            except IndexError:
                return
            if len(d.buf) < i + n:
                return
            kind, body, d.buf = d.buf[0] >> 4, d.buf[i : i + n], d.buf[i + n :]
            if kind == 2:
                d.refused = body[1]
            if kind != 3:
                continue
            i = 2 + struct.unpack(">H", body[:2])[0]
            n, i = rv(body, i)
            down = fields(body[i + n :])
            plan = None
            if 1 in down:
                p = fields(down[1])
                plan = dict(
                    version=p[1],
                    events=ints(p.get(2, b"")),
                    adopt_by=p[3],
                    cut_end=p.get(4, 0),
                    restart=p.get(5, 0),
                    caps=sched(p.get(6, b"")),
                    discharge=sched(p.get(7, b"")),
                    floor=p.get(10, 250),
                )
                first = d.seen.setdefault(p[1], dict(plan, sent=f.c.now()))
                d.raw.setdefault(p[1], down[1])
                if any(first[k] != v for k, v in plan.items()):
                    d.clash.append((first, plan))
            f.take(d, plan, down.get(4, 0))
            if down.get(5) and d.held and getattr(d, "answers", True):
                d.seq += 1
                raw = d.raw[d.held]
                head = [d.seq, int(f.c.now() * 1000) - 200, d.held, d.declined, d.mode, zz(d.w), int(d.wh), 0, zz(int(d.temp * 100)), zz(2100)]
                up = b"".join(bytes([(i + 1) << 3]) + vi(v) for i, v in enumerate(head) if v) + b"\x82\x01" + vi(len(raw)) + raw
                try:
                    d.sock.send(pkt(0x30, ms(f"v1/{d.id}/up") + b"\0" + up))
                except (OSError, AttributeError):
                    f.drop(d)
