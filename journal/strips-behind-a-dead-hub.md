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
