# Real homes in deep cold admit less than they did, and pass limits more

- **Status:** not shown any more. [More is now admitted](../what-binds-real-homes.md), and seed 131 of `real-homes` is delivered. Some seeds of `real-homes-cold` then still failed `over_limit` or `added_overload`: homes on strips alone were let go on transformers that are near their limits all night.
- **Since then:** Batteries' own charging [waits for the recovery](../room-in-a-recovery.md). On seeds 501 and 502, at 0.4, no guard failed, and time over the limit was 87 and 88%.
- **At 2a84f1a9:** Seed 7001, which failed, and fresh seeds 41001 and 41002 fail no guard. They admit 0.57, 0.54 and 0.64, and time over the limit is 83, 82 and 94%. The last adds overload to one transformer of 108, which is allowed. The record of seed 131 passes too, in both scenarios.
- **Found by:** `TestGuardsHoldInEveryKindOfScenario/real-homes-cold` and `/real-homes`, with `-kinds`
- **How it showed:** At a scale of 0.4, with [the mended forecasts](../real-homes-foreseen.md). Figures are admitted and firm kW a home, from single runs.

| `real-homes-cold` | Before | After |
|---|---|---|
| Seed 131 | 0.41; 0.60, and no guard fails | 0.24; 0.43, and `over_limit` is 119.6% |
| Other seeds | 7001: 0.30; 0.35, and `over_limit` fails | 0.28 to 0.37; 0.48 to 0.53, and `over_limit` fails |

`real-homes` adds overload to 2 transformers of 108 on seed 131, where one is allowed. That was not traced.

- **Cause:** Partly known. First plans would chill about 340 of the 1,600 homes, and `simulateWarm` takes those out a few at a time. With walls from the trackers the sizing starts at 0.66, and each try's `Flatten` lowers it, to 0.35 in the end.
  The margin is also wider, at 0.07 for 0.03: this is one feeder, with turns of 7.5 kW.

| Tried on seed 131 | Result |
|---|---|
| No walls from the trackers | The level ends at 0.42, but firm is 0.30 |
| Strips forecast from the first hour, as they were | Admits 0.12 to 0.15 |
| 14% of doubt on the draw of heaters with strips | 0.23; 0.45, and `over_limit` passes. Not kept, since it is a constant fitted to one seed |

- **Test:** `TestGuardsHoldInEveryKindOfScenario` in internal/verify/sim/virtual holds both scenarios to their guards
