# Headroom in the running minute

A fault run failed with "at 17:34 devices drew 27000 W under plans, against 26962 W of headroom". The minute began with 28,189 W committed, and nine homes drew 3 kW each.
An operator had released one of them, and its acknowledgement came at 17:34:38. That freed its 3 kW and gave it an allowance of 1,227 W. A second later a booking committed the same minute again, at 26,962 W.

Nothing was overloaded, and nothing could have been granted twice: a new plan must be adopted before its first difference from the old, so it cannot change the running minute.
But the record now said that a window had less headroom than was granted and drawn in it, and the promise is made by the window.

| Option | Verdict |
|---|---|
| Change the check: hold each draw only to the headroom in force with it (400ceb1) | It passed this run, and would also pass watts that are drawn, freed and granted again within a minute. Its other half, that a later rise covers no earlier draw, was kept. |
| Charge a freed plan until the minute ends | Exact, but a wave of replans would wait for the clock |
| Start a booking's schedule at the next minute | Readers of the released record take a schedule to begin at its own time |
| Never commit a running minute below what was granted in it | Chosen. It changes one figure in the record, and no decision. |

A ledger sums the running minute once, at the first answer in it. The figure is in snapshots, so the rule waits for format 2. Records written before that can still show the fall.
While the time is in doubt, the running minute is the one that the clocks show, and not the earliest possible. That rule waits for level 8.
