"""examples/device, which vendors are told is a whole thermostat, is given a pickup schedule that begins with a wait of half an hour. Its power is then cut, by restarting it as the manual says.
Expected: it follows the schedule, or does not declare PicksUp. With --control it gets a cap of zero in place of the schedule.
It needs Go, and the project in the current directory or REBOUND_SRC."""

from _hubs import *

h = House(3)
h.FIELDS = dict(h.FIELDS, abilities=19)
subprocess.run(["go", "build", "-buildvcs=false", "-o", h.tmp + "/device", "./examples/device"], cwd=os.environ.get("REBOUND_SRC", "."), check=True)


def start():
    h.process = subprocess.Popen(
        [h.tmp + "/device", "-id", "d0", "-state", h.tmp + "/state", "-ca", h.tmp + "/c/ca.pem", "-gateways", f"127.0.0.1:{h.listener.getsockname()[1]}"],
        env=dict(REBOUND_DEVICE_PASSWORD="password"),
        stdin=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    h.children.append(h.process)


start()
h.reporting()
if not h.report["abilities"] & 8:
    verdict(False, "it does not declare PicksUp")
h.offer([(0, 0), (30, FREE)], 30) if CONTROL else h.offer(pickup=(30, 20, 40, 300))
time.sleep(12)
h.crash()
time.sleep(20)
start()
h.next_report()
report = h.next_report()
verdict(
    report["mode"] == NORMAL,
    f"it declares abilities {report['abilities']}, and after the power cut its mode is {'normal plan floor override fallback'.split()[report['mode']]}",
)
