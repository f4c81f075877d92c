# Hours after two peaks, a feeder passes its no-event peak

- **Status:** open
- **Found by:** `two-peaks` with its two large feeders joined, so that [their rebound is judged](../checks-put-back.md)
- **How it showed:** The feeder reached 104.5% of its no-event peak on one build, and 106.2% on the next. On that one it passed 103% at about 03:35, 04:35 and 05:10, over seven hours after the second cut, when its twin was at 93 to 95%.
- **Cause:** Not traced. The swings recur, which suggests rooms that run in step, on a night whose load is near the day's peak anyway.
- **Test:** None shows it now. Its seed in `TestGuardsHoldInEveryKindOfScenario` passes, by no change that was aimed at it
