"""Adds to rig.py what the scripts of this folder share: a TCP proxy before each server's peer and relay ports, and small functions."""

from rig import *

CONTROL = "--control" in sys.argv


def verdict(fault, text):
    say(("FAULT: " if fault else "ok: ") + text)
    sys.exit(1 if fault else 0)


def within(seconds, test, every=0.25):
    """Whether test comes true in that time."""
    end = time.time() + seconds
    while not test():
        if time.time() > end:
            return False
        time.sleep(every)
    return True


def need(holds, what):
    if not holds:
        raise RuntimeError("could not set up: " + what)


def background(job, *a):
    t = threading.Thread(target=job, args=a, daemon=True)
    t.start()
    return t


def freeze(c, on, reason="test", frozen=True, timeout=15):
    return c.api("PUT", "/v1/freeze", dict(frozen=frozen, reason=reason), on=on, timeout=timeout)


def leader(c, on=None):
    found = []
    need(within(20, lambda: found.append(c.layout(on)[0]) or found[-1]), "a leader of the control group")
    return found[-1]


def members(c, on):
    return c.ok("GET", "/v1/cluster", on=on)["members"]


def health(c, on):
    return c.api("GET", "/healthz", on=on, timeout=5)[1]


def log(c, n):
    return open(f"{c.tmp}/{n}.log").read()


def metric(c, n, name):
    code, text = c.api("GET", "/metrics", on=n, timeout=15)
    return next(float(l.split()[-1]) for l in text.decode().splitlines() if l.startswith(name + " ")) if code == 200 else None


def invite(c, n, on=None, port=None):
    """cluster add and join, into the directory of that name. The server is not started."""
    c.port[n] = port or c.port.get(n) or max(c.port.values()) + 10
    token = c.ok("POST", "/v1/cluster/members", dict(name=n, address=f"127.0.0.1:{c.port[n]}"), on=on)["token"]
    open(f"{c.tmp}/invitation", "w").write(token)
    subprocess.run([c.bin, "join", f"{c.tmp}/invitation", "--dir", f"{c.dir}/{n}"], check=True, stdout=subprocess.DEVNULL)


class Pipe:
    """One connection through the proxy. While it is dead, nothing passes and neither end is told."""

    def __init__(p, source, target, kind):
        p.source, p.target, p.kind, p.sent, p.received, p.dead, p.open = source, target, kind, 0, 0, False, True


class Linked(Cluster):
    """Servers reach each other at 127.0.0.2, where this proxy listens, and listen on 127.0.0.1 themselves, as behind a NAT."""

    def start(s, n):
        if not hasattr(s, "pipes"):
            s.pipes, s.cut, s.proxied, s.rate = [], set(), set(), {}  # rate: bytes a second on each connection to a server
        if n not in s.proxied:
            s.proxied.add(n)
            path = f"{s.dir}/{n}/config.json"
            config = json.load(open(path))
            for x in [config, *config["servers"]]:
                for k in ("peer", "relay"):
                    if x.get(k):
                        x[k] = x[k].replace("127.0.0.1", "127.0.0.2")
            config["listen_host"] = "127.0.0.1"
            json.dump(config, open(path, "w"))
            for offset, kind in enumerate(("peer", "relay")):
                background(s.accept, socket.create_server(("127.0.0.2", s.port[n] + offset), backlog=512), n, kind)
        Cluster.start(s, n)

    def sever(s, *pairs):
        """From now on these pairs of servers have no link, either way and on any port. With none, all links are mended."""
        s.cut = {frozenset(p) for p in pairs}

    def down(s, p):
        return p.dead or frozenset((p.source, p.target)) in s.cut

    def whose(s, port, to):
        for row in (l.split() for l in open("/proc/net/tcp")):
            if row[1].endswith(":%04X" % port) and row[2].endswith(":%04X" % to):
                for n, proc in list(s.procs.items()):
                    try:
                        names = os.listdir(f"/proc/{proc.pid}/fd")
                    except OSError:
                        continue
                    for fd in names:
                        try:
                            if os.readlink(f"/proc/{proc.pid}/fd/{fd}") == f"socket:[{row[9]}]":
                                return n
                        except OSError:
                            pass

    def accept(s, listener, n, kind):
        while True:
            background(s.carry, *listener.accept(), n, kind)

    def carry(s, near, address, n, kind):
        port = near.getsockname()[1]
        try:
            far = socket.create_connection(("127.0.0.1", port))
        except OSError:
            return near.close()
        p = Pipe(s.whose(address[1], port), n, kind)
        s.pipes.append(p)

        def pump(a, b, counter):
            try:
                b.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                while True:
                    data = a.recv(1 << 14 if n in s.rate else 1 << 18)
                    if n in s.rate:
                        time.sleep(len(data) / s.rate[n])
                    while s.down(p):
                        time.sleep(0.1)
                    if not data:
                        break
                    b.sendall(data)
                    setattr(p, counter, getattr(p, counter) + len(data))
            except OSError:
                pass
            p.open = False
            for x in (a, b):
                try:
                    x.shutdown(socket.SHUT_RDWR)
                except OSError:
                    pass

        back = background(pump, far, near, "received")
        pump(near, far, "sent")
        back.join()
        near.close()
        far.close()

    def between(s, source, target, kind="peer"):
        return [p for p in s.pipes if p.open and (p.source, p.target, p.kind) == (source, target, kind)]

    def log_streams(s, source, target, write):
        """The connections that carry entries: they are quiet at rest, send when write is called, and receive nothing."""

        def sample():
            return {p: (p.sent, p.received) for p in s.between(source, target)}

        quiet = set()
        for _ in range(8):
            before = sample()
            time.sleep(0.35)
            quiet |= {p for p, v in sample().items() if before.get(p) == v}
        before = sample()
        write()
        time.sleep(0.3)
        return [p for p, v in sample().items() if p in quiet and p in before and v[0] > before[p][0] and v[1] == before[p][1]]
