"""Plays a scenario file on one real server, with `rebound sim run --mode live`, and compares the report and the promise with what the homes truly gave.
--virtual plays it in one process instead, in a few seconds. --seed N changes the seed."""

import atexit, json, os, shutil, signal, subprocess, sys, tempfile


def _broken(*e):
    sys.__excepthook__(*e)
    sys.exit(2)


sys.excepthook = _broken
CONTROL = "--control" in sys.argv


def play(file, control):
    """The file is relative to the script. control is laid over it to leave the trigger out. Returns the last event's figures."""
    tmp = tempfile.mkdtemp(prefix="run-")
    atexit.register(shutil.rmtree, tmp, True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    with open(tmp + "/over.yaml", "w") as over:
        over.write(control if CONTROL else "run: {servers: 1}")
    seed = sys.argv[sys.argv.index("--seed") :][:2] if "--seed" in sys.argv else []
    sim = subprocess.Popen(
        [
            os.path.abspath(sys.argv[1]),
            "sim",
            "run",
            os.path.join(os.path.dirname(os.path.abspath(sys.argv[0])), file),
            "--with",
            tmp + "/over.yaml",
            "--out",
            tmp + "/out",
            "--mode",
            "virtual" if "--virtual" in sys.argv else "live",
            *seed,
        ],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        env=dict(os.environ, GOMAXPROCS="2"),
    )
    atexit.register(lambda: (sim.terminate(), sim.wait()))
    said = sim.communicate()[0]
    if sim.returncode not in (0, 1) or not os.path.exists(tmp + "/out/result.json"):
        raise RuntimeError(said[-1500:])
    return json.load(open(tmp + "/out/result.json"))["events"][-1]


def judge(event, quarter=0.2, delivered=85, least=0.5):
    """A fault is a whole cut reported over 10% and 0.07 kW a home out, a quarter hour over `quarter` kW a home out, a quarter hour under `delivered`
    percent of the promise, or a true cut under `least` kW a home. The limits for quarter hours are looser than the guards', to allow for chance in 500 homes."""
    true, reported, worst, given = (
        event[k] or 0 for k in ("mean_kw_per_home", "reported_kw_per_home", "worst_report_error_kw_per_home", "delivered_pct_of_admitted")
    )
    fault = abs(reported - true) > max(0.1 * true, 0.07) or worst > quarter or given < delivered or true < least
    print(
        f"{'FAULT' if fault else 'ok'}: kW a home: {reported:.2f} reported and {true:.2f} true; a quarter hour is {worst:.2f} out; "
        f"{given:.0f}% of the promised {event['admitted_kw_per_home']:.2f} was delivered in the worst"
    )
    sys.exit(int(fault))
