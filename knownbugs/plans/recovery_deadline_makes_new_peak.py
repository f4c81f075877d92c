#!/usr/bin/env python3
"""400 light houses on a feeder with a level load are cut for two hours, by as much as is admitted. Nothing fails.
Expected (planner.md): the feeder passes its no-event peak by at most 3%. With --control only 0.4 kW a home is asked.
--virtual plays it in one process instead. --seed N changes the seed."""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from _sim import CONTROL

SCENARIO = """
name: level-feeder
seed: 2
run: {start: d1 14:00, end: d1 23:30, servers: 1, clock_speedup_x: 90}
weather: {outdoor_c_by_zone: {default: [{at: d1 12:00, c: -8}]}}
grid:
  limit_x_nameplate: 1.5
  feeders:
  - {name: elm, home_mix: heat_pumps, transformers: [{count: 20, kva: 50, homes_each: 20}]}
links: {report_interval_s: 30}
home_model: {base_load_x_by_hour: {0: 1, 24: 1}, heat_capacity_kwh_per_c: {uniform: [4, 6]}, heat_loss_kw_per_c: {uniform: [0.1, 0.13]}}
residents: {override_pct_per_event_hour: 0}
timeline:
- {at: d1 14:50, do: call_event, event: E1, start: d1 15:00, duration_min: 120, ask_kw_per_home: ASK}
"""

with tempfile.TemporaryDirectory() as tmp:
    file = Path(tmp, "level.yaml")
    file.write_text(SCENARIO.replace("ASK", "0.4" if CONTROL else "1.5"))
    seed: list[str] = sys.argv[sys.argv.index("--seed") :][:2] if "--seed" in sys.argv else []
    mode = "virtual" if "--virtual" in sys.argv else "live"
    subprocess.run([os.path.abspath(sys.argv[1]), "sim", "run", file, "--out", tmp + "/out", "--mode", mode, *seed], check=False)
    result = json.loads(Path(tmp, "out/result.json").read_text())
rebound: float = result["worst_feeder_rebound_pct"]
admitted: float = result["events"][0]["admitted_kw_per_home"]
fault = rebound > 115
print(f"{'FAULT' if fault else 'ok'}: {admitted:.2f} kW a home were admitted, and the feeder reached {rebound:.0f}% of its no-event peak")
sys.exit(int(fault))
