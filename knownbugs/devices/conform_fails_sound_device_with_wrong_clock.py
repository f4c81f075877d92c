#!/usr/bin/env python3
"""`device conform` is run on examples/device, whose real-time clock is two hours slow. By rule 12 of protocol.md such a device adopts nothing until a
second answer agrees. It obeys that rule, so it should pass the first checks. It fails "adopts a plan and acknowledges it at once".
Control: its clock is right."""

from _go import *
import wallclock

device, port = example(), free_ports()
started = []
atexit.register(lambda: [(p.kill(), p.wait()) for p in started])
conform = subprocess.Popen(
    [os.path.abspath(sys.argv[1]), "device", "conform", "--dir", TMP + "/c", "--listen", f"127.0.0.1:{port}"], stdout=subprocess.PIPE, text=True
)
started.append(conform)
signal.signal(signal.SIGALRM, lambda *_: sys.exit(2))
signal.alarm(100)
for line in conform.stdout:
    say(line.rstrip())
    if line.split()[:1] == ["password"]:
        started.append(
            wallclock.spawn(
                [device, "-id", "conform", "-ca", TMP + "/c/ca.pem", "-gateways", f"127.0.0.1:{port}", "-state", TMP + "/state"],
                0 if CONTROL else -7200,
                env={**os.environ, "REBOUND_DEVICE_PASSWORD": line.split()[1]},
                stdin=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
        )
    if line.startswith("FAIL"):
        sys.exit(1)
    if line.startswith("pass") and "cap of zero" in line:
        sys.exit(0)
sys.exit(2)
