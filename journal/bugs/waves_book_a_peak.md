# One wave of plans can book a new peak that only the next wave mends

- **Status:** open in part. Most trips were [peaks at the end of plans](../no-peak-at-the-end.md), which are mended
- **Found by:** [the check after bookings](../the-check-after-bookings.md)
- **How it shows:** Of the nights 21000 to 21039, eight failed `booked_peak`. Five of those now pass, one was the check's own error, and two still fail. The other 32 were not played again. It is mostly 105 to 108%, for a wave or a round. The peak is real: after a cancel on version 1 the check said 105.6%, and with links then cut homes drew 104.7%. With version 0.8, 11 of [78 fresh nights](../the-last-check.md) tripped, at up to 119%.
- **Cause:** Three were traced.
  1. **A wave lacks some of its turns.** It is fitted to its transformer, and what it lacks is owed when the plan ends. Each home may be a turn and a half short, and all are short together. That gives 106% in `untidy`, 105 to 107% after a cancel in preheating, and 117% on night 51, where every home is behind a hub and the waves never catch up.
  2. **First plans** are not simulated again with haste, so that no call takes longer. They reach 106% on night 21034, and 108% for coarse inverters, until the next round.
  3. **Homes that must run as a deep cut ends.** On night 21023 the ideal has 115% in the first quarter hour, the check later 134%, and with links up homes drew 108%. The mark at which a cold home outranks the ceiling tightens as the cut ends. Easing it over an hour took that ideal from 115% to 109 to 112%, so it is not the whole cause, and was not kept.

  `two-peaks`, `cold-week` and nights 30, 75 and 80 still trip, at 105 to 108%. Night 30 has more to repay than even all its margins hold.
- **Fix:** None for these. For the first, a plan that is short could end later, with turns that make up for it.
- **Test:** Three tests in internal/verify/sim/virtual expect it, by `bookedPeakStill`. `TestGuardsHoldInEveryKindOfScenario` holds the named scenarios to their records
