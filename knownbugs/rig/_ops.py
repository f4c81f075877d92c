"""Shared by several scripts: backups, restores, earlier releases, gateways, and devices that send their plans back."""

import glob
from common import *

CONTROL = "--control" in sys.argv


def tool(c, *a, bin=None, **k):
    """A command that needs no profile. Returns its exit status and all that it printed."""
    r = subprocess.run([bin or c.bin, *a], capture_output=True, text=True, stdin=subprocess.DEVNULL, **k)
    return r.returncode, (r.stdout + r.stderr).strip()


def must(result):
    if result[0]:
        raise RuntimeError(result[1])
    return result[1]


def url(c, n):
    return f"https://127.0.0.1:{c.port[n] + 2}"


def store(c, n):
    return f"{c.dir}/{n}/store"


def kill_all(c):
    for p in c.procs.values():
        p.kill()
    for p in c.procs.values():
        p.wait()


def start_all(c):
    for n in c.names:
        c.start(n)
    c.ready()


def backup(c, name="backup"):
    must(c.cli("cluster", "backup", f"{c.tmp}/{name}"))
    return f"{c.tmp}/{name}"


def salvage(c, n, name="salvaged"):
    return f"{c.tmp}/{name}", must(tool(c, "backup", "salvage", f"{c.tmp}/{name}", "--dir", f"{c.dir}/{n}", "--accept-loss"))


def restore(c, file):
    """Loses every disk, restores to the same addresses and starts the servers. Returns what the command printed."""
    kill_all(c)
    shutil.rmtree(c.dir)
    text = must(tool(c, "restore", file, "--dir", c.dir, *c.spec))
    c.profile()
    start_all(c)
    return text


def eventually(test, limit=20, every=0.3):
    end = time.time() + limit
    while not (got := test()) and time.time() < end:
        time.sleep(every)
    return got


def actions(c, on=None):
    return c.ok("GET", "/v1/record", on=on)


def change(c, event, on=None, **what):
    return c.api("POST", f"/v1/events/{event}/changes", dict(request_id=rid(), **what), on=on)


def step(c, seconds):
    """Lets time pass on a one-server cluster that no device speaks to, and waits until the log has recorded it."""
    was = uniso(c.ok("GET", "/v1/status")["now"])
    c.ok("POST", "/v1/simulation/faults", {"clock_step_s": seconds})
    assert eventually(lambda: uniso(c.ok("GET", "/v1/status")["now"]) > was + seconds * 0.99, 45), "the cluster did not follow its clock"


def enrol_few(c, n=2, on=None):
    a = c.upload(
        "fleet",
        on=on,
        transformers="transformer_id,feeder,kva\nt0,f0,50",
        homes="home_id,transformer_id,medical\n" + "".join(f"h{i},t0,no\n" for i in range(n)),
        devices="device_id,home_id,kind,rated_kw\n" + "".join(f"d{i},h{i},heat_pump,3\n" for i in range(n)),
    )
    assert a[0] == 200, a


def password(c, device, on=None):
    return c.ok("POST", "/v1/credentials", {"devices": [device]}, on=on)[0]["password"]


def sign_in(c, device, pw, port=None):
    """Returns the open connection, or None if the password is not accepted."""
    s = c.tls.wrap_socket(socket.create_connection(("127.0.0.1", port or c.port["a"] + 3), 5), server_hostname="127.0.0.1")
    s.sendall(pkt(0x10, ms("MQTT") + bytes([5, 0xC2, 0, 120, 0]) + ms("") + ms(device) + ms(pw)))
    if s.recv(99)[3:4] == b"\0":
        return s
    s.close()


def accepted(c, device, pw, port=None):
    s = sign_in(c, device, pw, port)
    s and s.close()
    return bool(s)


def founded_by(release, **k):
    """A cluster that an earlier release founded and runs. upgrade(c) gives it the binary under test."""
    new, sys.argv[1] = sys.argv[1], os.path.join(os.environ["REBOUND_TEST_RELEASES"], release)
    try:
        c = Cluster(**k)
    finally:
        sys.argv[1] = new
    return c


def upgrade(c):
    kill_all(c)
    c.bin = os.path.abspath(sys.argv[1])


def invite_gateway(c, name="g", port=None):
    """Invites a gateway and joins it into its directory. Returns that and its first port."""
    port, where = port or c.port["a"] + 40, f"{c.tmp}/{name}"
    must(c.cli("cluster", "add", name, "--gateway", "--address", f"127.0.0.1:{port}", "--out", c.tmp + "/invitation"))
    must(tool(c, "join", c.tmp + "/invitation", "--dir", where))
    return where, port


def run_node(c, role, where):
    p = subprocess.Popen([c.bin, role, "--dir", where, "--stop-with-stdin"], stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=open(where + ".log", "a"))
    c.children.append(p)
    return p


def node_ready(c, port):
    h = http.client.HTTPSConnection("127.0.0.1", port + 2, context=c.tls, timeout=3)
    try:
        h.request("GET", "/readyz")
        return h.getresponse().status == 200
    except (OSError, http.client.HTTPException):
        return False
    finally:
        h.close()


def three_roles(c):
    """On three servers and one shard: the leader of control, another server that owns the shard, and the third."""
    for _ in range(20):
        control = c.layout()[0]
        if control:
            owner, third = (n for n in c.names if n != control)
            c.api("POST", "/v1/cluster/moves", dict(shards=[1], to=owner))
            time.sleep(0.5)
            if c.layout()[0] == control and c.ok("GET", "/v1/cluster")["shards"][0].get("owner") == owner:
                return control, owner, third
        time.sleep(0.5)
    raise RuntimeError("the leaders would not settle")


def lose_with_forced_gate(c, act):
    """Runs act('c') while a is down. Then c goes missing, b comes back on an old copy of its disk, and the gate is forced.
    The control run keeps b's own disk, so that nothing is lost."""
    c.kill("b")
    shutil.copytree(store(c, "b"), c.tmp + "/old")
    c.start("b")
    c.ready()
    time.sleep(1)
    c.kill("a")
    assert eventually(lambda: c.api("GET", "/v1/status", on="c")[1]["health"].get("problems") == ["a is out of reach"])
    result = act("c")
    kill_all(c)
    if not CONTROL:
        shutil.rmtree(store(c, "b"))
        os.rename(c.tmp + "/old", store(c, "b"))
    c.start("a")
    c.start("b")
    time.sleep(3)
    must(c.cli("cluster", "force-gate", "--accept-loss", "--server", url(c, "a")))
    c.ready(["a", "b"])
    return result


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


def restore_on_wrong_clock(c, file, seconds):
    """restore(), run on a machine whose clock is that far ahead. The servers' clocks are right. Returns False if the command refuses."""
    import wallclock

    kill_all(c)
    shutil.rmtree(c.dir, ignore_errors=True)
    if wallclock.spawn([c.bin, "restore", file, "--dir", c.dir, *c.spec], seconds, stdout=subprocess.DEVNULL).wait():
        return False
    c.profile()
    start_all(c)
    return True
