# First plans took resuming thermostats for ones that run when freed

- **Status:** fixed. `two-events` passes on its own seed, where its second event's report was 0.074 kW a home out. Seed 503 was not run again. `derated` has [its own entry](larger_promise_leaves_less_for_faults.md).
- **Found by:** the scenario `two-events`, with `-kinds`
- **How it showed:** With every server lost after two calls, the feeder reached 103.3% of its no-event peak, and 2 of 60 transformers got added overload.
- **Cause:** Since e8de577b a freed thermostat resumes its own call, and may rest before it runs. Since e3560f59 the planner followed that only after a cancel. It otherwise expected a run at once, so it mistimed the load of freed homes, and no later round was there to correct it.
- **Fix:** First plans follow the thermostat's own call too. Later rounds are as they were.
- **Test:** `TestGuardsHoldInEveryKindOfScenario/two-events` in internal/verify/sim/virtual

Each cell is one run: the feeder's rebound in %; transformers with added overload.

| | Seed 1 | 501 | 502 | 503 |
|---|---|---|---|---|
| 982751f3 | 101.1; 1 | 101.8; 1 | 102.8; 1 | 102.5; 1 |
| 547c0e9c, before the fix | 103.3; 2 | 104.7; 3 | 105.2; 2 | 103.3; 0 |
| The same, with every device on version 1 | 100.0; 0 | 102.3; 0 | 102.6; 0 | 101.9; 1 |
| A wider margin in first plans (`risk.Quantile`). Dropped | 103.5; 0 | 103.7; 2 | 104.7; 2 | 102.9; 1 |
| The fix | 98.7; 0 | 100.2; 0 | 101.6; 0 | 100.6; 2 |

Following the call in every round gave the same figures as the fix. Why the report moved has not been traced.

With this fix and that for quarter-degree sensors, `derated` delivers 89.9% in its worst quarter hour, where the guard is 90%. It passed without them. We kept the fix, since a feeder past its peak is the greater harm.
