# Strips behind a dead hub

Every order of a hub must be safe if it is the last. A setpoint half a degree above the floor [was not](bugs/dead_hub_lets_room_pass_floor.md), where the compressor is too weak and the strips start 1.5 °C below the setpoint.

| Option | Verdict |
|---|---|
| Raise the setpoint when the room slips | This was the old rule. It needs a living hub |
| Hold deeper where the compressor has been seen to keep up | Not built. A hub can stay dead into colder weather |
| Hold every unit with strips 1.5 °C above its floor | Kept. The planner expects it |

## The cost

These runs have `devices: {pct_behind_hubs: 100}`, on seeds 41 and 42.

| Scenario | `--scale` | Figure | Before | After |
|---|---|---|---|---|
| `northmere` | 0.005 | Admitted kW a home | 1.00, 1.05 | 0.96, 1.01 |
| | | Time over the limit, against the twins' | 30%, 32% | 49%, 35% |
| `real-homes` | 0.4 | Admitted kW a home | 0.51, 0.37 | 0.35, 0.28 |
| | | Transformers with added overload | 0, 3 | 0, 1 |
| `real-homes-cold` | 0.4 | Admitted kW a home | 0.06, 0.07 | 0, 0 |
| | | Transformers with added overload | 2, 1 | 0, 0 |
| `pickup` | 0.5 | Pickup, against the twins' | 63%, 64% | 65%, 66% |

Two of the eight runs failed `added_overload` before, and none failed a guard after. In deep cold, homes with strips behind hubs are now promised nothing.

## After an outage

A held compressor now starts 1.5 °C under its resident's setting, and an hour's outage takes most rooms past that. These runs are `real-homes` at a scale of 0.05, protected, with 80% single-speed units behind hubs. Figures are the excess pickup as a percentage of the twin's, on seeds 1 to 3.

| Tried | After an hour |
|---|---|
| The held setpoint above | 71, 70, 72 |
| The old one, with nothing else changed. It is unsafe | 43, 38, 43 |
| Keep the held setpoint once strips run at the floor | 71, 70, 72 |
| No turns at all, which bounds what any schedule can do | 67, 66, 69 |
| No turn in the first 40 minutes. Kept, in the planner | 67, 66, 69 |

The last was then run on seeds 11 to 14.

| Outage | Excess pickup before | After | Mean time over the limit before, % of the twins' | After |
|---|---|---|---|---|
| 5 minutes | 40, 38, 50, 34 | 39, 45, 51, 42 | 10 | 12 |
| 25 minutes | 59, 51, 63, 56 | 31, 23, 37, 37 | 25 | 22 |
| An hour | 71, 76, 68, 69 | 68, 73, 65, 67 | 40 | 36 |
| Three hours | 65, 65, 63, 65 | The same | 76 | 74 |
| `pickup` at 0.15, an hour | 58, 59, 58, 67 | 49, 51, 52, 57 | 4 | 3 |
| The same, three hours | 67, 67, 71, 70 | 66, 66, 70, 69 | 26 | 28 |

It costs up to 0.3 degree-hours a home. Three of these 24 runs failed `protected_comfort` and `recovery` before, and another one did after (an hour, seed 14).

To win back kW in a cut, we tried dropping the planner's further half degree for units whose strips may run. `real-homes` was admitted 0.347 and 0.295 kW a home either way.
