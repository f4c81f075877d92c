#!/usr/bin/env python3
"""Runs scenarios/rough-night.yaml, copied below, on seed 21. Expected: no guard fails. Of seeds 1 to 24, 9, 13 and 21 fail `recovery`.
--control leaves out the second event, E2, and its cancel."""

from _homes import *

SCENARIO = """# Changing orders on an uneven grid while servers fail and shards move.
name: rough-night
seed: 23
run: {servers: 5}
grid:
  limit_x_nameplate: 1.3
  feeders:
  - {name: oak, weather_zone: default, home_mix: typical,
     transformers: [{count: 70, kva: 50, homes_each: 20}, {count: 25, kva: 25, homes_each: 9}, {count: 1, kva: 500, homes_each: 180}]}
  - {name: quarry, weather_zone: default, home_mix: electric, cellular_pct: 80, unreachable_pct_at_any_time: 15,
     transformers: [{count: 15, kva: 50, homes_each: 21}, {count: 10, kva: 15, homes_each: 2}]}
  - {name: meadow, weather_zone: default, home_mix: new_build, transformers: [{count: 20, kva: 50, homes_each: 20}]}
timeline:
- {at: d1 16:50, do: call_event, id: first, event: E1, operator: day-shift, scope: all, start: d1 17:00, duration_min: 120, ask_kw_per_home: 0.6}
- {at: {after: first}, do: power_loss_servers, which: {pick: last_called, count: 2}, restart_after_s: 400}
- {at: d1 17:15, do: move_shards, scope: all, every_s: 120, for_min: 150}
- {at: d1 17:35, do: call_event, event: E2, operator: night-shift, scope: [meadow, quarry], start: d1 17:45, duration_min: 60, ask_kw_per_home: 0.5}
- {at: d1 17:35:01, do: pause_servers, which: {pick: busiest, scope: meadow}, for_s: 200}
- {at: d1 18:05, do: lose_device_acks, scope: oak, pct_of_devices: 20, for_min: 90}
- {at: d1 18:20, do: cancel_event, event: E2, operator: night-shift}
- {at: d1 18:25, do: partition_servers, which: {pick: busiest, count: 2}, for_s: 600}
- {at: d1 18:30, do: extend_event, event: E1, operator: day-shift, by_min: 60}
- {at: d1 19:10, do: kill_servers, which: {pick: random}, restart_after_s: 120, disks: old}
- {at: d1 19:30, do: reboot_devices, scope: all, pct_of_devices: 8, down_s: 60, clock: lost}
- {at: d1 19:31, do: redeliver_old_plans, scope: all, pct_of_devices: 25}
- {at: d1 19:50, do: cut_links, scope: meadow, pct_of_devices: 100, for_min: 480}
- {at: d1 20:30, do: kill_servers, which: {pick: busiest}, restart_after_s: 120, disks: empty}
"""
text = "".join(l for l in SCENARIO.splitlines(True) if not (CONTROL and "event: E2" in l))
with tempfile.TemporaryDirectory() as tmp:
    open(tmp + "/s.yaml", "w").write(text)
    r = subprocess.run(
        [sys.argv[1], "sim", "run", tmp + "/s.yaml", "--seed", "21", "--out", tmp + "/out"],
        capture_output=True,
        text=True,
        env=dict(os.environ, GOMAXPROCS="2"),
    )
    need(r.returncode in (0, 1), r.stderr)
    result = json.load(open(tmp + "/out/result.json"))
verdict(r.returncode or result["guards_failed"], f"guards failed: {result['guards_failed']}; {result['findings']}")
