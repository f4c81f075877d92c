# Hours after two peaks, a feeder passes its no-event peak

- **Status:** fixed
- **Found by:** `two-peaks` with its two large feeders joined, so that [their rebound is judged](../checks-put-back.md)
- **How it showed:** The feeder reached 104.5% of its no-event peak on one build, and 106.2% on the next. On that one it passed 103% at about 03:35, 04:35 and 05:10, over seven hours after the second cut, when its twin was at 93 to 95%.
- **Cause:** A round's first step lasts 10 to 24 minutes, by the minute in which it is made. Once recovery is due, a room must run if it would be cold by the step's end, and light air falls far in 24 minutes. So the round at 35 minutes past each hour planned up to 8,000 kW under a ceiling of 7,300. It was no echo.
- **Fix:** That is judged over a quarter of an hour at most. Every round of that night from 01:35 on now plans to the ceiling.
- **Test:** `TestALongFirstStepSendsNoMoreRoomsPastTheCeiling` in internal/decide/planner/allocate, and `TestGuardsHoldInEveryKindOfScenario/two-peaks-one-feeder`
