#!/usr/bin/env python3
"""300 heat pumps read in whole degrees. In level weather, with no sun and no fault, a cut is called over three hours ahead, so they preheat.
Expected: the report is near the truth. With --control it is called ten minutes ahead."""

from typing import Any

from _sim import *

SCENARIO = """
seed: 3
run: {start: d1 12:00, end: d1 19:20, servers: 1, clock_speedup_x: 120}
weather: {outdoor_c_by_zone: {default: [{at: d1 00:00, c: -8}]}}
grid:
  limit_x_nameplate: 1.3
  feeders: [{name: elm, home_mix: street, transformers: [{count: 15, kva: 50, homes_each: 20}]}]
home_mixes_pct: {street: {heat_pump: 100}}
devices: {temperature_step_c: 1}
timeline:
- {at: d1 13:40, do: call_event, event: E1, start: d1 17:00, duration_min: 120, ask_kw_per_home: 1.5}
"""


def result(text: str) -> dict[str, Any]:
    with tempfile.TemporaryDirectory() as tmp:
        with open(tmp + "/s.yaml", "w") as file:
            file.write(text)
        mode = ["virtual"] if "--virtual" in sys.argv else ["live", "--shards", "2"]
        seed = sys.argv[sys.argv.index("--seed") :][:2] if "--seed" in sys.argv else []
        subprocess.run([sys.argv[1], "sim", "run", tmp + "/s.yaml", "--out", tmp, "--mode", *mode, *seed], env=dict(os.environ, GOMAXPROCS="2"))
        return json.load(open(tmp + "/result.json"))


judge(result(SCENARIO.replace("13:40", "16:50") if CONTROL else SCENARIO)["events"][0])
