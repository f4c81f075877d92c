"""The practice fleet of `rebound demo --stay`: three real servers and 310 simulated homes."""

from _peaks import *
import urllib.parse


class Practice(Cluster):
    def __init__(s, speed=10):
        s.bin, s.speed, s.tmp, s.procs, s.stop = os.path.abspath(sys.argv[1]), speed, tempfile.mkdtemp(prefix="run-"), {}, False
        s.demo = subprocess.Popen(
            [s.bin, "demo", "--stay", "--speed", str(speed), "--out", s.tmp + "/demo"],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        s.children, s.dir = [s.demo], s.tmp + "/demo/cluster"
        atexit.register(s.close)
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        need(any(line.startswith("CLI:") for line in s.demo.stdout), "the practice fleet did not start")
        threading.Thread(target=s.demo.stdout.read, daemon=True).start()
        s.profile()
        s.port = {u: urllib.parse.urlparse(u).port - 2 for u in json.load(open(s.dir + "/admin.json"))["servers"]}
        s.names = list(s.port)

    def close(s):
        s.demo.send_signal(signal.SIGINT)
        try:
            s.demo.wait(20)
        except subprocess.TimeoutExpired:
            pass
        Cluster.close(s)

    def now(s):
        return uniso(insist(s, "GET", "/v1/status")["now"])

    def tomorrow(s):
        """Waits for the homes to be heard, and returns the next midnight in New York."""
        end = time.time() + 60
        while (x := insist(s, "GET", "/v1/status"))["reporting"] <= 0.9 * x["devices"]:
            need(time.time() < end, "the homes were not heard")
            time.sleep(0.5)
        return int(s.now() - 5 * HOUR) // DAY * DAY + 29 * HOUR
